use trackmesh_director_core::Action;

use super::*;

#[test]
fn a_power_loss_keeps_the_snapshot_and_the_synced_entries() {
    let create_id = |index| LogId { term: 1, index: index as u64 };
    let (mut storage, mut state) = (Storage::default(), DirectorState::default());
    let committed_count = SNAPSHOT_INTERVAL_ENTRIES + 10;
    for index in 0..committed_count + 2 {
        let action = Action::CreateSession { session: format!("session-{index}") };
        let command = Command::new(Default::default(), action);
        storage.append_entry(Entry { id: create_id(index), command: Some(Arc::new(command)) });
    }
    storage.sync_entries(create_id(committed_count));
    for id in (0..committed_count).map(create_id) {
        state.apply_command(&storage.list_uncommitted_commands(id)[0]).0.unwrap();
        storage.record_commit(id, &state);
    }
    storage.drop_unsynced_entries();

    assert_eq!(storage.entries.len(), 11);
    assert_eq!(storage.get_last_log_id(), Some(create_id(committed_count)));
    assert_eq!(storage.load_state().unwrap().list_sessions().count(), committed_count);
}

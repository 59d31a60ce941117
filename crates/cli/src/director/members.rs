//! The output of `trackmesh director members`.

use std::process::ExitCode;

use serde_json::json;
use trackmesh_director::consensus::ReplicaRole;
use trackmesh_director::operator::ReplicaStatuses;

use crate::crew::output::format_table;

/// Prints `statuses` and fails if none of them is the leader's.
pub fn print_members(statuses: &ReplicaStatuses, as_json: bool) -> anyhow::Result<ExitCode> {
    if as_json {
        let replicas = statuses.iter().map(|(address, status)| match status {
            Ok(status) => json!(status),
            Err(error) => json!({"address": address, "error": error.to_string()}),
        });
        println!("{}", serde_json::to_string_pretty(&replicas.collect::<Vec<_>>())?);
    } else {
        print_status_table(statuses);
    }
    let has_leader = statuses.values().flatten().any(|status| status.role == ReplicaRole::Leader);
    anyhow::ensure!(has_leader, "no replica that answered is the leader");
    Ok(ExitCode::SUCCESS)
}

fn print_status_table(statuses: &ReplicaStatuses) {
    let latest = statuses
        .values()
        .flatten()
        .max_by_key(|status| (status.last_log_term, status.last_log_index));
    let rows = statuses.iter().map(|(address, status)| {
        let membership = latest.map_or("unknown", |latest| {
            let member = latest.members.iter().find(|member| match status {
                Ok(status) => member.replica_id == status.replica_id,
                Err(_) => member.address == *address,
            });
            member.map_or("none", |member| if member.is_voter { "voter" } else { "learner" })
        });
        let (role, last_entry, note) = match status {
            Ok(status) => {
                let last_entry = (status.last_log_term.zip(status.last_log_index))
                    .map_or("empty".to_owned(), |(term, index)| format!("{term}:{index}"));
                let note = match status.missing_replicas.as_slice() {
                    [] => String::new(),
                    missing => format!("waits for {}", missing.join(", ")),
                };
                (status.role.to_string(), last_entry, note)
            }
            Err(error) => ("unreachable".to_owned(), String::new(), error.to_string()),
        };
        [address.clone(), membership.to_owned(), role, last_entry, note]
    });
    print!("{}", format_table(["ADDRESS", "MEMBERSHIP", "ROLE", "LOG TERM:INDEX", "NOTE"], rows));
}

use trackmesh_checker::*;

use crate::fixture::*;

#[test]
fn the_page_has_one_plot_per_uplink_and_keeps_names_as_text() {
    let mut fixture = Fixture::new();
    for record in &mut fixture.recording.records {
        if let Event::HostDeclared(host) = &mut record.event {
            host.name = format!("<script>{}", host.name);
        }
    }
    for host in [PUBLISHER, RELAY, LEAF] {
        fixture.add_event(3000, Event::WireSent { host, interval_us: 50_000, ip_bytes: 1000 });
    }
    let (report, page) = check_with_plots(&fixture.recording, &fixture.criteria);
    assert!(report.passed);
    assert_eq!(page.matches("<figcaption>&lt;script&gt;").count(), 3);
    assert_eq!(page.matches("<svg").count(), 5);
    assert!(!page.contains("<script>"));
}

#[test]
fn an_empty_recording_gives_a_page_with_its_failure() {
    let (_, page) = check_with_plots(&Recording::default(), &Criteria::default());
    assert!(page.contains("FAILED"));
}

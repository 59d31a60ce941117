//! Renditions by slot, and what a change reports.

use serde_json::{Value, json};

use crate::fixture::{Cluster, assert_contains, wait_until};

const SCENES: &str = r#"
[scenes.small.host-02]
subscriptions = ["host-00/camera", { track = "host-01/camera", quality = "Source" }]
layout.canvas_size = "1280 x 720"
layout.slots = [
    { name = "left", source = "host-00/camera", region = { x = 0, y = 0, width = 0.5, height = 0.5 } },
    { name = "right", source = "host-01/camera", region = { x = 0.5, y = 0, width = 0.1, height = 0.1 } },
    { name = "game", source = "host-00/game" },
]
"#;

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start().await;
    wait_until(async || cluster.run_text(&["status"]).matches("2/2").count() == 3).await;
    std::fs::write(cluster.directory.path().join("scenes.toml"), SCENES).unwrap();
    cluster.run_text(&["manifest", "apply", "scenes.toml"]);
    cluster
}

/// Returns the renditions of the subscriptions of host-02.
fn list_renditions(plan: &Value) -> Value {
    let subscriptions = plan["subscriptions"].as_array().unwrap().iter();
    let own = subscriptions.filter(|entry| entry["host"] == "host-02");
    own.map(|entry| entry["rendition"].clone()).collect()
}

#[tokio::test]
async fn renditions_follow_the_canvas_size_and_the_quality_of_a_subscription() {
    let cluster = start_cluster().await;
    let report = cluster.run_json(&["manifest", "take", "small"]);
    assert_eq!((&report["fits"], list_renditions(&report["plan"])), (&json!(true), json!([1, 0])));
    wait_until(async || list_renditions(&cluster.get_json("plan").await) == json!([1, 0])).await;

    let subscribe = ["manifest", "subscribe", "host-02", "host-01/camera"];
    assert_contains(&cluster.run_text(&subscribe), "source quality");
    let report = cluster.run_json(&[&subscribe[..], &["--quality", "slot"]].concat());
    assert_eq!(list_renditions(&report["plan"]), json!([1, 2]));
    assert_contains(&cluster.run_text(&["manifest", "show"]), "canvas 1280x720");

    std::fs::write(
        cluster.directory.path().join("export.toml"),
        cluster.run_text(&["manifest", "export"]),
    )
    .unwrap();
    assert_contains(&cluster.run_text(&["manifest", "diff", "export.toml"]), "changes nothing");
    for (size, expected) in [
        (json!({"width": 0, "height": 720}), "layout.canvas_size.width=0"),
        (json!("720p"), "canvas_size=\"720p\""),
    ] {
        let layout =
            json!({"op": "set_layout", "host": "host-02", "layout": {"canvas_size": size}});
        let (_, problem) = cluster.post_body("changes", json!({"operations": [layout]})).await;
        assert_contains(problem["detail"].as_str().unwrap(), expected);
    }
}

#[tokio::test]
async fn a_saved_change_reports_shedding_empty_slots_and_absent_hosts() {
    let cluster = start_cluster().await;
    assert_contains(
        &cluster.run_text(&["manifest", "take", "small"]),
        "Slot game of host-02 is empty: the host is not subscribed to host-00/game.",
    );
    let track = json!({"op": "add_track", "track": "host-00/raw", "kind": "video", "bitrate_bps": 40_000_000});
    assert_eq!(cluster.post_body("changes", json!({"operations": [track]})).await.0, 200);
    let text = cluster.run_text(&["manifest", "subscribe", "host-01", "host-00/raw"]);
    assert_contains(&text, "1 shed");
    assert_contains(&text, "Saved as version");

    wait_until(async || cluster.get_json("plan").await["shed"][0].is_object()).await;
    cluster.run_text(&["session", "uninvite", "host-00"]);
    wait_until(async || cluster.get_json("plan").await["inactive"][0].is_object()).await;
    let (_, report) = cluster.post_body("scenes/small/take?report=true", "").await;
    assert_eq!(report["absent_hosts"], json!(["host-00"]));
    for entry in report["plan"]["inactive"].as_array().unwrap() {
        let expected =
            if entry["host"] == "host-00" { "subscriber_down" } else { "publisher_down" };
        assert_eq!(entry["cause"], expected);
    }
}

//! `trackmesh session`, `manifest`, `edit` and `status`.

use std::process::Stdio;

use futures_util::{StreamExt, stream};
use reqwest::Method;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use trackmesh_protocol::invitation::Invitation;

use crate::fixture::{
    Cluster, EXAMPLE_SHOW, EXECUTABLE, WAIT_TIMEOUT, assert_contains, send_request, wait_until,
};

#[tokio::test]
async fn a_show_file_saved_on_windows_is_applied_once_and_listed_in_the_history() {
    let cluster = Cluster::start().await;
    let example = std::fs::read_to_string(EXAMPLE_SHOW).unwrap();
    let text =
        format!("\u{feff}{example}\n[hosts.\"さくら\"]\nsubscriptions = [\"host-00/voice\"]\n");
    std::fs::write(cluster.directory.path().join("show.toml"), text.replace('\n', "\r\n")).unwrap();
    cluster.run_text(&["session", "tokens", "create", "mika", "--output-file", "mika.token"]);

    let diff = cluster.run_text(&["manifest", "diff", "show.toml"]);
    assert_eq!(diff, "add performer さくら\nsubscribe さくら to host-00/voice\n");
    for _ in 0..2 {
        let result =
            cluster.run_json(&["manifest", "apply", "show.toml", "--token-file", "mika.token"]);
        assert_eq!(result["version"], 3);
    }
    assert_eq!(cluster.post_body("scenes/finale/take", "").await, (200, json!({"version": 4})));
    assert_eq!(cluster.run_json(&["manifest", "show"])["current_scene"], "finale");
    let history = &cluster.run_json(&["manifest", "history", "--limit", "2"])["changes"];
    assert_eq!([&history[0]["author"], &history[1]["author"]], ["mika", "administrator"]);
    cluster.assert_command_fails(
        &["manifest", "take", "finale", "--expected-version", "3"],
        "version=4",
    );

    let invitation: Invitation =
        cluster.run_text(&["session", "invite", "さくら"]).parse().unwrap();
    assert_eq!((&*invitation.session, &*invitation.host), ("show", "さくら"));
    assert_eq!(invitation.director_urls, [cluster.get_pinned_url()]);
}

#[tokio::test]
async fn a_dry_run_predicts_shedding_and_saves_nothing() {
    let cluster = Cluster::start().await;
    wait_until(async || cluster.run_text(&["status"]).matches("2/2").count() == 3).await;
    let track = json!({"op": "add_track", "track": "host-00/raw", "kind": "video", "bitrate_bps": 40_000_000});
    assert_eq!(cluster.post_body("changes", json!({"operations": [track]})).await.0, 200);
    let initial_state = cluster.read_saved_state().await;

    assert_eq!(cluster.run_json(&["manifest", "take", "finale", "--dry-run"])["fits"], true);
    let preview =
        cluster.run_json(&["manifest", "subscribe", "host-01", "host-00/raw", "--dry-run"]);
    assert_eq!(preview["fits"], false);
    assert_eq!(preview["plan"]["shed"][0]["track"], "host-00/raw");
    assert_eq!(cluster.read_saved_state().await, initial_state);

    cluster.run_text(&["manifest", "subscribe", "host-01", "host-00/raw"]);
    wait_until(async || cluster.get_json("plan").await["shed"] == preview["plan"]["shed"]).await;
    assert_contains(&cluster.run_text(&["status"]), "host-00/raw");
}

#[tokio::test]
async fn the_event_feed_reports_changes_hosts_and_edits_until_the_session_ends() {
    let cluster = Cluster::start().await;
    let mut command =
        tokio::process::Command::from(cluster.build_command(&["status", "--follow", "--json"]));
    let mut follower = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut wait_for_event = async |field: &str, expected: &str| loop {
        let line = tokio::time::timeout(WAIT_TIMEOUT, lines.next_line()).await.unwrap().unwrap();
        let event: Value = serde_json::from_str(&line.unwrap()).unwrap();
        if event[field] == expected {
            break event;
        }
    };
    assert_eq!(wait_for_event("type", "synchronized").await["manifest_version"], 2);
    cluster.run_text(&["manifest", "unsubscribe", "host-00", "host-01/camera"]);
    assert_eq!(wait_for_event("type", "manifest_changed").await["version"], 3);
    cluster.run_text(&["session", "uninvite", "host-02"]);
    assert_eq!(wait_for_event("state", "revoked").await["host"], "host-02");

    let output = cluster.build_command(&["edit", "mute", "host-02/voice"]).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(wait_for_event("type", "edit_changed").await["reason"], "publisher_unavailable");
    cluster.run_text(&["session", "end", "show"]);
    wait_for_event("type", "session_ended").await;
    assert!(follower.wait().await.unwrap().success());
}

#[tokio::test]
async fn a_dry_run_covers_hosts_that_are_not_up() {
    let cluster = Cluster::start().await;
    wait_until(async || cluster.run_text(&["status"]).matches("2/2").count() == 3).await;
    let preview_show = |uplink_line: &str| {
        let hosts = (0..4).map(|index| {
            let others = (0..4).filter(|other| *other != index);
            let tracks = Vec::from_iter(others.map(|other| format!("guest-{other}/camera")));
            format!(
                "[hosts.guest-{index}]\n{uplink_line}\nsubscriptions = {tracks:?}\n\
                 tracks.camera = {{ kind = \"video\", bitrate = \"6 Mbps\" }}\n"
            )
        });
        std::fs::write(cluster.directory.path().join("guests.toml"), String::from_iter(hosts))
            .unwrap();
        cluster.run_text(&["manifest", "apply", "guests.toml", "--dry-run"])
    };
    let unknown = preview_show("");
    assert_contains(&unknown, "does not fit");
    assert_contains(&unknown, "the uplink of 4 of the hosts is unknown");
    assert_contains(&preview_show("uplink = \"10 Mbps\""), "does not fit");
    assert_contains(&preview_show("uplink = \"50 Mbps\""), "the show fits");
    for (uplink, expected) in [("2", "Scene finale does not fit: 1 shed"), ("50", "the show fits")]
    {
        let text = format!(
            "[hosts.singer]\nuplink = \"{uplink} Mbps\"\n\
             tracks.camera = {{ kind = \"video\", bitrate = \"6 Mbps\", \
             renditions = {{ low = \"5 Mbps\" }} }}\n\
             [hosts.viewer]\n[scenes.finale.viewer]\nsubscriptions = [\"singer/camera\"]\n"
        );
        std::fs::write(cluster.directory.path().join("scenes.toml"), text).unwrap();
        let report = cluster.run_text(&["manifest", "apply", "scenes.toml", "--dry-run"]);
        assert_contains(&report, expected);
        assert_eq!(report.contains("the show fits"), uplink == "50");
    }

    wait_until(async || cluster.get_json("plan").await["load"][2].is_object()).await;
    cluster.run_text(&["session", "uninvite", "host-00"]);
    let expected = json!([{"host": "host-00", "uplink_bps": 25_000_000, "source": "last_known"}]);
    wait_until(async || {
        let (_, preview) =
            cluster.post_body("changes?dry_run=true", json!({"operations": []})).await;
        preview["assumed_uplinks"] == expected
    })
    .await;
}

#[tokio::test]
async fn applying_a_file_keeps_the_live_scene_and_makes_one_host_private() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["manifest", "take", "finale"]);
    let mut expected = cluster.get_json("manifest").await;
    let example = std::fs::read_to_string(EXAMPLE_SHOW).unwrap();
    let text = example.replace("[hosts.host-02]", "[hosts.host-02]\nprivate = true");
    std::fs::write(cluster.directory.path().join("private.toml"), text).unwrap();
    cluster.run_text(&["manifest", "apply", "private.toml"]);
    (expected["version"], expected["hosts"][2]["private"]) = (json!(4), json!(true));
    assert_eq!(cluster.get_json("manifest").await, expected);

    wait_until(async || {
        let hosts = cluster.get_json("status").await["hosts"].take();
        let count_links =
            |index: usize| hosts[index]["measurement"]["links"].as_array().map(Vec::len);
        hosts[2]["incarnation"] == 2 && [0, 1, 2].map(count_links) == [1, 1, 0].map(Some)
    })
    .await;
}

#[tokio::test]
async fn edit_show_exits_with_the_status_of_the_verdict() {
    let cluster = Cluster::start().await;
    cluster.run_text(&["session", "uninvite", "host-02"]);
    let mute = json!({"track": "host-02/voice", "operation": {"type": "mute"}});
    let id = cluster.post_body("edits", mute).await.1["id"].to_string();
    let output = cluster.build_command(&["edit", "show", &id]).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), "refused");
    assert_eq!(output.status.code(), Some(1));
}

#[tokio::test]
async fn subscribe_keeps_the_priority_unless_it_is_given() {
    let cluster = Cluster::start().await;
    for (option, expected) in [("--standby", 10), ("--priority=0", 0)] {
        let result =
            cluster.run_json(&["manifest", "subscribe", "host-01", "host-00/game", option]);
        assert_eq!(result["operations"][0]["priority"], expected);
    }
}

#[tokio::test]
async fn subscribe_keeps_a_priority_that_is_saved_concurrently() {
    let cluster = Cluster::start().await;
    let run_subscribe = |option: &str| {
        cluster.run_json(&["manifest", "subscribe", "host-01", "host-00/ｇame", option])
    };
    for priority in 11..30 {
        let (explicit, implicit) = std::thread::scope(|scope| {
            let thread = scope.spawn(|| run_subscribe("--standby"));
            (run_subscribe(&format!("--priority={priority}")), thread.join().unwrap())
        });
        let is_earlier = implicit["version"].as_u64() < explicit["version"].as_u64();
        assert_eq!(implicit["operations"][0]["priority"], priority - i32::from(is_earlier));
        assert_eq!(run_subscribe("--dry-run")["operations"][0]["priority"], priority);
    }
}

/// Earlier releases sent these bodies, which have no `fingerprint`.
#[tokio::test]
async fn a_command_that_was_saved_before_an_upgrade_can_be_repeated() {
    let cluster = Cluster::start().await;
    let subscribe = ["subscribe", "host-01", "host-00/game", "--priority=5"];
    for (priority, arguments) in
        [(5, &subscribe[..]), (0, &subscribe[..3]), (10, &["apply", EXAMPLE_SHOW])]
    {
        let key = priority.to_string();
        let body = json!({"operations": [
            {"op": "subscribe", "host": "host-01", "track": "host-00/game", "priority": priority},
        ]});
        let request = cluster.build_request(Method::POST, "changes", &cluster.description.token.0);
        let (_, expected) = send_request(request.header("idempotency-key", &key).json(&body)).await;
        let arguments = [&["manifest"], arguments, &["--idempotency-key", &key]].concat();
        assert_eq!(cluster.run_json(&arguments)["version"], expected["version"]);
    }
}

#[tokio::test]
async fn an_invitation_key_of_an_ended_session_is_refused_by_its_successor() {
    let cluster = Cluster::start().await;
    let create_session = || {
        cluster.run_text(&["session", "create", "friday"]);
        cluster.run_text(&["manifest", "apply", EXAMPLE_SHOW, "--session=friday"]);
    };
    let commands = ["invite", "uninvite"]
        .map(|name| ["session", name, "host-00", "--session=friday", "--idempotency-key", name]);
    create_session();
    for arguments in &commands {
        assert_eq!(cluster.run_text(arguments), cluster.run_text(arguments));
    }
    cluster.run_text(&["session", "end", "friday"]);
    create_session();
    for arguments in &commands {
        cluster.assert_command_fails(arguments, "which has ended; use a new key");
    }
}

#[tokio::test]
async fn an_idempotency_key_may_be_in_any_script() {
    let cluster = Cluster::start().await;
    let create_session = |key| ["session", "create", "friday", "--idempotency-key", key];
    for key in ["さくら", "さくら "] {
        cluster.run_text(&create_session(key));
    }
    cluster.assert_command_fails(&create_session("key\r"), r#"idempotency_key="key\r""#);
}

fn find_subscription(manifest: &Value, host: &str, track: &str) -> Value {
    let mut entries = manifest["subscriptions"].as_array().unwrap().iter();
    entries.find(|it| it["host"] == host && it["track"] == track).cloned().unwrap_or_default()
}

/// Either order of each pair has the expected result.
#[tokio::test]
async fn commands_that_read_before_they_write_keep_a_concurrent_change() {
    let cluster = Cluster::start().await;
    let run_concurrently = |commands: [&[&str]; 2], key: String| {
        let keyed = [commands[0], &["--idempotency-key", &key, "--timeout=60s"]].concat();
        let result = std::thread::scope(|scope| {
            scope.spawn(|| cluster.run_json(&[commands[1], &["--timeout=60s"]].concat()));
            cluster.run_json(&keyed)
        });
        assert_eq!(cluster.run_json(&keyed)["version"], result["version"]);
    };
    let build_subscribe = |track, option| ["manifest", "subscribe", "host-01", track, option];
    let (game, voice) = ("host-00/game", "host-00/voice");
    for index in 0..15 {
        cluster.run_json(&build_subscribe(game, "--quality=slot"));
        let options = ["--priority=5", "--quality=source"].map(|it| build_subscribe(game, it));
        run_concurrently([&options[0], &options[1]], format!("subscribe {index}"));
        cluster.run_json(&build_subscribe(voice, "--bus=monitor"));
        let commands: [&[&str]; 2] =
            [&["talk", "stop", voice], &build_subscribe(voice, "--bus=program")];
        run_concurrently(commands, format!("talk {index}"));
        let manifest = cluster.get_json("manifest").await;
        assert_eq!(find_subscription(&manifest, "host-01", game)["quality"], "source");
        assert!(find_subscription(&manifest, "host-01", voice).is_object());
    }
}

#[tokio::test]
async fn talk_warns_of_the_speakers_own_broadcast_and_can_be_repeated_after_another_change() {
    let cluster = Cluster::start().await;
    let talk = ["talk", "start", "host-00/voice", "host-01", "--idempotency-key=cue"];
    let change = json!({"operations": [
        {"op": "unsubscribe", "host": "host-01", "track": "host-00/voice"},
        {"op": "set_layout", "host": "host-00", "layout": {"slots": [{"name": "main"}]}},
    ]});
    assert_eq!(cluster.post_body("changes", change).await.0, 200);
    let output = cluster.build_command(&talk).output().unwrap();
    assert_contains(&String::from_utf8(output.stderr).unwrap(), "on air at host=\"host-00\"");
    cluster.run_json(&["talk", "stop", "host-00/voice"]);
    cluster.run_json(&["manifest", "subscribe", "host-02", "host-00/voice", "--bus=monitor"]);
    let expected = cluster.get_json("manifest").await;
    assert_contains(&cluster.run_text(&talk), "An earlier attempt");
    assert_eq!(cluster.get_json("manifest").await, expected);
}

#[tokio::test]
async fn a_new_priority_does_not_put_a_standby_voice_on_air() {
    let cluster = Cluster::start().await;
    let subscribe = ["manifest", "subscribe", "host-01", "host-00/voice"];
    for (options, expected) in [(&["--standby"][..], true), (&["--priority=3"], true), (&[], false)]
    {
        cluster.run_json(&[&subscribe[..], options].concat());
        let entry = find_subscription(&cluster.get_json("manifest").await, "host-01", subscribe[3]);
        assert_eq!(entry["standby"] == true, expected, "options={options:?}");
    }
}

#[tokio::test]
async fn the_text_of_a_file_stays_text_in_the_output_and_in_errors() {
    let cluster = Cluster::start().await;
    for (text, options) in [
        ("[hosts.\"a\\u001b[2J\"]", &[][..]),
        ("[hosts.\"a\\u009b2J\"]", &["--json"]),
        ("[scenes.\"a\\u001b[2J\".host-00]\nlayout = 'missing'", &[]),
        ("\u{1b}[2J = ", &[]),
    ] {
        std::fs::write(cluster.directory.path().join("text.toml"), text).unwrap();
        let arguments = [&["manifest", "diff", "text.toml"], options].concat();
        let output = cluster.build_command(&arguments).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(printed.contains("2J"), "{printed:?}");
        assert!(!printed.contains(|it: char| it.is_control() && it != '\n'), "{printed:?}");
    }
}

#[tokio::test]
async fn a_token_with_an_invisible_character_gets_an_error_that_names_its_file() {
    let cluster = Cluster::start().await;
    let token = format!("{}\u{200b}\n", cluster.description.token.0);
    std::fs::write(cluster.directory.path().join("pasted.token"), token).unwrap();
    cluster.assert_command_fails(
        &["status", "--token-file=pasted.token"],
        r#"token_file="pasted.token" contains character='\u{200b}'"#,
    );
}

#[cfg(unix)]
#[tokio::test]
async fn the_curl_examples_of_the_manual_reach_a_director_with_tls() {
    let (_, section) = include_str!("../../../../docs/crew.md").split_once("Stream Deck").unwrap();
    let script = section.split("```").nth(1).unwrap().strip_prefix("sh").unwrap();
    let cluster = Cluster::start().await;
    let output = (std::process::Command::new("bash").args(["-ec", script]))
        .env("URL", cluster.get_pinned_url())
        .env("TOKEN", &cluster.description.token.0)
        .output()
        .unwrap();
    assert!(output.status.success(), "output={output:?}");
    assert_eq!(cluster.get_json("manifest").await["current_scene"], "finale");
    assert_eq!(cluster.get_json("edits").await["edits"][0]["operation"]["type"], "blank");
}

#[tokio::test]
async fn only_a_change_of_an_expected_subscription_is_a_conflict() {
    let cluster = Cluster::start().await;
    let (host, track) = ("host-01", "host-00/game");
    for (settings, expected_status) in [
        (json!({"priority": 10}), 200),
        (json!({"priority": 10, "standby": true}), 409),
        (Value::Null, 409),
    ] {
        let change = json!({
            "operations": [{"op": "update_host", "host": "host-02", "uplink_bps": 9_000_000}],
            "expected_subscriptions": [
                {"host": host, "track": track, "settings": settings},
                {"host": "host-00", "track": track},
            ],
        });
        for path in ["changes?dry_run=true", "changes"] {
            assert_eq!(cluster.post_body(path, &change).await.0, expected_status, "{settings}");
        }
    }
}

/// Each request of the command passes a proxy, which first saves an unrelated change.
#[tokio::test(flavor = "multi_thread")]
async fn talk_and_subscribe_succeed_although_other_changes_always_intervene() {
    let cluster = Cluster::start().await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_url = format!("http://{}", listener.local_addr().unwrap());
    let director = cluster.description.directors[0].api_url.trim_start_matches("http://");
    let change =
        json!({"operations": [{"op": "update_host", "host": "host-02", "uplink_bps": 9_000_000}]});
    let forward_connection = async |mut client: tokio::net::TcpStream| {
        let mut server = tokio::net::TcpStream::connect(director).await?;
        let ((mut requests, mut client), (mut responses, mut server)) =
            (client.split(), server.split());
        let forward_requests = async {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = requests.read(&mut buffer).await? {
                cluster.post_body("changes", &change).await;
                server.write_all(&buffer[..length]).await?;
            }
            Ok(0)
        };
        tokio::select! {
            result = forward_requests => result,
            result = tokio::io::copy(&mut responses, &mut client) => result,
        }
    };
    let connections = stream::unfold(listener, async |it| Some((it.accept().await.ok()?.0, it)));
    let proxy = connections.for_each_concurrent(None, async |it| _ = forward_connection(it).await);
    let run_commands = async {
        for line in
            ["manifest subscribe host-01 host-00/voice --bus=monitor", "talk stop host-00/voice"]
        {
            let mut command = tokio::process::Command::new(EXECUTABLE);
            command.args(line.split(' ')).args([
                "--session=show",
                "--timeout=30s",
                "--director",
                &proxy_url,
            ]);
            let output = command
                .env("TRACKMESH_TOKEN", &cluster.description.token.0)
                .output()
                .await
                .unwrap();
            assert!(output.status.success(), "output={output:?}");
        }
    };
    tokio::select! {
        () = proxy => panic!("the proxy failed"),
        () = run_commands => {}
    }
    assert!(
        find_subscription(&cluster.get_json("manifest").await, "host-01", "host-00/voice")
            .is_null()
    );
}

//! Paths, channels and negative answers (P6).

use ridgeline_frontend::ServeSettings;
use ridgeline_frontend::limits::SMALL_PART;

use crate::harness::{Client, Edge, dial_from, eventually};

#[test]
fn a_path_is_decoded_once_and_never_normalised() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/café 100%+?.bin", 10);
    assert_eq!(edge.get("/studio/caf%C3%A9%20100%25+%3F.bin?token=1", &[]).body, bytes);
    edge.publish("/studio/a", 10);
    for path in ["/", "/studio/A", "/studio//a", "/studio/b/../a", "/studio/%2561", "/studio/%ff"] {
        assert_eq!(edge.get(path, &[]).status, 404, "{path}");
    }
}

#[test]
fn not_found_never_hides_a_fresh_publish() {
    let edge = Edge::start();
    let missing = edge.get("/studio/live/7.ts", &[]);
    assert_eq!((missing.status, missing.header("cache-control")), (404, "no-store"));
    edge.shelf.state().unheard.push(Box::new(|state| {
        state.publish("/studio/live/7.ts", b"piece");
    }));
    assert_eq!(edge.get("/studio/live/7.ts", &[]).body, b"piece");
}

#[test]
fn a_name_whose_entry_is_being_applied_is_waited_for() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/new", 10);
    edge.shelf.state().is_applying = true;
    edge.shelf.state().unheard.push(Box::new(|state| state.is_applying = false));
    assert_eq!(edge.get("/studio/new", &[]).body, bytes);
}

#[test]
fn a_hit_waits_for_no_round() {
    let edge = Edge::start();
    edge.publish("/studio/a", 10);
    assert_eq!(edge.get("/studio/a", &[]).status, 200);
    assert_eq!(edge.shelf.state().rounds, 0);
}

#[test]
fn a_channel_can_be_read_and_followed() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/v1/video/list.m3u8", 10);
    edge.shelf.state().point("/studio/stable", "/studio/v1");
    edge.shelf.state().point("/studio/live", "/studio/v1/video/list.m3u8");
    assert_eq!(edge.get("/studio/stable/video/list.m3u8", &[]).body, bytes);
    assert_eq!(edge.get("/studio/live", &[]).body, bytes);
    let reply = edge.get("/.ridgeline/channels/studio/stable", &[]);
    let json: serde_json::Value = serde_json::from_slice(&reply.body).unwrap();
    assert_eq!(json["release"], "/studio/v1");
    assert_eq!(reply.header("cache-control"), "no-store");
    assert_eq!(edge.get("/.ridgeline/channels/studio/beta", &[]).status, 404);
}

#[test]
fn no_download_resumes_through_a_channel_unless_it_names_its_version() {
    let edge = Edge::start();
    let bytes = edge.publish("/studio/v1/a", 100);
    edge.publish("/studio/v1/empty", 0);
    edge.publish("/studio/v1/film.mp4", 100);
    edge.shelf.state().point("/studio/stable", "/studio/v1");
    edge.shelf.state().point("/studio/latest", "/studio/v1/a");
    let (wget, rest) = ("User-Agent: Wget/1.21.3", "Range: bytes=40-");
    let same = format!("If-Match: \"{}\"", ridgeline_proof::Hash::of(&bytes));
    for (path, headers, status) in [
        ("/studio/stable/a", &[wget, rest][..], 428),
        ("/studio/latest", &[wget, rest], 428),
        // wget would take the usual answers to these to mean that it has the whole file.
        ("/studio/stable/a", &[wget, "Range: bytes=100-"], 428),
        ("/studio/stable/empty", &[wget, rest], 428),
        ("/studio/stable/a", &[wget, rest, "If-Range: \"other\""], 428),
        ("/studio/stable/a", &[wget, rest, "If-Match: \"other\""], 412),
        ("/studio/stable/a", &[wget, rest, &same], 206),
        ("/studio/stable/a", &[wget], 302),
        ("/studio/stable/a", &[wget, "Range: bytes=0-9"], 302),
        ("/studio/v1/a", &[wget, rest], 206),
        ("/studio/stable/a", &["User-Agent: Wget", rest], 428),
        ("/studio/stable/a", &["User-Agent: wget2/1.99.1", rest], 428),
        ("/studio/stable/a", &["User-Agent: Wget/2.2.0", rest], 428),
        ("/studio/stable/a", &["User-Agent: Lavf/61.7.100", rest], 206),
        ("/studio/stable/a", &["Sec-Fetch-Dest: video", rest], 206),
        ("/studio/stable/a", &[rest], 428),
        ("/studio/stable/a", &[rest, &same], 206),
        ("/studio/stable/a", &[rest, "If-Match: *"], 428),
        ("/studio/stable/a", &[rest, &same.replace("Match", "Range")], 206),
        ("/studio/stable/a", &[rest, "If-Range: \"other\""], 200),
        ("/studio/stable/a", &["Range: bytes=0-"], 206),
        ("/studio/stable/a", &["Range: bytes=0-49"], 206),
        ("/studio/stable/a", &["Range: bytes=-10"], 206),
        ("/studio/stable/a", &["Range: bytes=40-49", &same], 206),
        ("/studio/v1/a", &["Range: bytes=40-49"], 206),
        ("/studio/stable/a", &["User-Agent: aria2/1.36.0", "Range: bytes=40-99"], 428),
        ("/studio/stable/film.mp4", &["User-Agent: Lavf/61.7.100", rest], 206),
        ("/studio/stable/film.mp4", &["User-Agent: curl/7.88.1", rest], 428),
    ] {
        assert_eq!(edge.get(path, headers).status, status, "{path} {headers:?}");
    }
    edge.publish("/studio/v1/50% é#", 10);
    let moved = edge.get("/studio/stable/50%25%20%C3%A9%23?ticket=a%2Bb", &[wget]);
    assert_eq!(moved.header("location"), "/studio/v1/50%25%20%C3%A9%23?ticket=a%2Bb");
    assert_eq!(moved.header("cache-control"), "no-store");
    let moved = edge.get("/studio/stable/a?from=é%0d%0a", &[wget]);
    assert_eq!(moved.header("location"), "/studio/v1/a?from=%C3%A9%0d%0a");
    assert_eq!(edge.get("/studio/stable/a", &[wget, rest]).header("cache-control"), "no-store");
}

#[test]
fn a_downloader_under_another_name_resumes_no_video_through_a_channel() {
    let edge = Edge::start();
    edge.publish("/studio/v2/film.mp4", 100);
    edge.shelf.state().point("/studio/stable", "/studio/v2");
    let reply = edge.get("/studio/stable/film.mp4", &["User-Agent: fern/1", "Range: bytes=40-"]);
    assert_eq!(reply.status, 428);
    for (header, status) in [
        ("User-Agent: Mozilla/5.0 (Windows NT 10.0) PowerShell/7.4.0", 428),
        ("User-Agent: Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0", 206),
        ("User-Agent: Mozilla/5.0 AppleWebKit/537.36 (KHTML, like Gecko) Chrome/130.0.0.0", 206),
        ("User-Agent: VLC/3.0.21 LibVLC/3.0.21", 206),
        ("User-Agent: NSPlayer/12.00.19041.4894 WMFSDK/12.00.19041.4894", 206),
        ("User-Agent: stagefright/1.2 (Linux;Android 12)", 206),
        ("User-Agent: UnityPlayer/2022.3.22f1 (UnityWebRequest/1.0, libcurl/8.5.0-DEV)", 428),
        ("Icy-MetaData: 1", 206),
        ("X-Playback-Session-Id: 1", 206),
    ] {
        let reply = edge.get("/studio/stable/film.mp4", &[header, "Range: bytes=40-"]);
        assert_eq!(reply.status, status, "{header}");
    }
}

#[test]
fn a_downloader_resumes_by_no_range_with_an_end_through_a_channel() {
    let edge = Edge::start();
    edge.publish("/studio/v2/a", 100);
    edge.shelf.state().point("/studio/stable", "/studio/v2");
    // The earlier release's file may have been shorter, as long or longer.
    for range in ["40-49", "40-99", "40-500", "040-99", "0-9, 40-99"] {
        let range = format!("Range: bytes={range}");
        let reply = edge.get("/studio/stable/a", &["User-Agent: fern/1", &range]);
        assert_eq!(reply.status, 428, "{range}");
    }
}

#[test]
fn a_browser_seeks_through_a_channel_in_whatever_it_may_play_and_reads_parts_of_the_rest() {
    let edge = Edge::start();
    for file in ["final", "final.mp4", "rules.pdf", "data.pak"] {
        edge.publish(&format!("/studio/v2/{file}"), 100);
    }
    edge.shelf.state().point("/studio/stable", "/studio/v2");
    let firefox =
        "User-Agent: Mozilla/5.0 (X11; Linux x86_64; rv:128.0) Gecko/20100101 Firefox/128.0";
    for (file, range, status) in [
        ("final", "40-", 206),
        ("final.mp4", "40-", 206),
        ("final.mp4", "40-49", 206),
        ("rules.pdf", "40-49", 206),
        ("rules.pdf", "40-", 428),
        ("data.pak", "40-", 428),
    ] {
        let range = format!("Range: bytes={range}");
        let reply = edge.get(&format!("/studio/stable/{file}"), &[firefox, &range]);
        assert_eq!(reply.status, status, "{file} {range}");
    }
    let by_script = [firefox, "Sec-Fetch-Dest: empty", "Range: bytes=40-"];
    assert_eq!(edge.get("/studio/stable/final", &by_script).status, 428);
}

#[test]
fn an_old_round_does_not_answer_for_a_channel() {
    let edge = Edge::start();
    edge.publish("/studio/v1/a", 10);
    let newer = edge.publish("/studio/v2/a", 20);
    edge.shelf.state().point("/studio/stable", "/studio/v1");
    edge.shelf.state().unheard.push(Box::new(|state| state.point("/studio/stable", "/studio/v2")));
    assert_eq!(edge.get("/studio/stable/a", &[]).body, newer);
    edge.shelf.state().unheard.push(Box::new(|state| state.point("/studio/stable", "/studio/v1")));
    let reply = edge.get("/.ridgeline/channels/studio/stable", &[]);
    let json: serde_json::Value = serde_json::from_slice(&reply.body).unwrap();
    assert_eq!(json["release"], "/studio/v1");
}

#[test]
fn a_move_that_is_heard_before_its_release_is_no_reason_for_a_404() {
    let edge = Edge::start();
    edge.publish("/studio/v1/a", 10);
    edge.shelf.state().point("/studio/stable", "/studio/v1");
    edge.shelf.state().unheard.push(Box::new(|state| {
        state.point("/studio/stable", "/studio/v2");
        state.unheard.push(Box::new(|state| {
            state.publish("/studio/v2/a", b"newer");
        }));
    }));
    assert_eq!(edge.get("/studio/stable/a", &[]).body, b"newer");
}

#[test]
fn a_channel_never_stands_in_for_a_fresh_name() {
    let edge = Edge::start();
    edge.publish("/studio/v1/a", 10);
    edge.shelf.state().point("/studio/stable", "/studio/v1");
    edge.shelf.state().unheard.push(Box::new(|state| {
        state.publish("/studio/stable/a", b"its own bytes");
    }));
    assert_eq!(edge.get("/studio/stable/a", &[]).body, b"its own bytes");
}

#[test]
fn an_address_that_fills_the_pool_with_false_names_keeps_no_new_name_from_another() {
    const WAITERS: usize = 64;
    let connections_max = WAITERS * SMALL_PART as usize;
    let edge =
        Edge::start_with("127.0.0.1:0", &ServeSettings { connections_max, ..Default::default() });
    edge.shelf.state().rounds_hang = true;
    let mut bots = Vec::from_iter((0..WAITERS).map(|_| edge.connect()));
    bots.iter_mut().for_each(|bot| bot.send("GET", "/studio/false", &[]));
    eventually(|| edge.shelf.state().rounds == WAITERS);

    edge.shelf.state().rounds_hang = false;
    edge.shelf.state().unheard.push(Box::new(|state| _ = state.publish("/studio/new", b"new")));
    let mut player = Client::over(dial_from([127, 9, 0, 1], edge.http()));
    assert_eq!(player.fetch("GET", "/studio/new", &[]).status, 200);
}

#[test]
fn false_names_wait_in_a_bounded_pool_and_block_no_hit() {
    const WAITERS: usize = 64;
    let connections_max = WAITERS * SMALL_PART as usize;
    let edge =
        Edge::start_with("127.0.0.1:0", &ServeSettings { connections_max, ..Default::default() });
    edge.publish("/studio/real", 10);
    edge.shelf.state().rounds_hang = true;
    let ask = |number| {
        let mut client = edge.connect();
        client.send("GET", &format!("/studio/false-{number}"), &[]);
        client
    };
    let mut waiting: Vec<_> = (0..WAITERS).map(ask).collect();
    eventually(|| edge.shelf.state().rounds == WAITERS);
    let refused = edge.get("/studio/one-more", &[]);
    assert_eq!((refused.status, refused.header("connection")), (503, "close"));
    assert_eq!(edge.get("/studio/real", &[]).status, 200);
    assert_eq!(waiting[0].reply().status, 504);
    assert_eq!(edge.shelf.state().asked, [0]);
}

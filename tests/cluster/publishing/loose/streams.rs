//! `publish --follow` publishes all of this stream, and nothing else.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use super::{ORIGINS, start};
use crate::common::{Outcome, Overlay, eventually, run, text};

const END: &str = "#EXT-X-ENDLIST\n";

/// Writes the playlist `out/index.m3u8`, and gives its text.
fn list(overlay: &Overlay, pieces: &[&str], end: &str) -> String {
    let pieces = String::from_iter(pieces.iter().map(|piece| format!("#EXTINF:2,\n{piece}\n")));
    let playlist = format!("#EXTM3U\n{pieces}{end}");
    overlay.write("out/index.m3u8", &playlist);
    playlist
}

fn follow_as(overlay: &Overlay, folder: &str) -> Outcome {
    overlay.line(&format!("publish --follow out/index.m3u8 {folder} --timeout 5 --as-found"))
}

fn follow_by_default(overlay: &Overlay, folder: &str) -> Outcome {
    overlay.line(&format!("publish --follow out/index.m3u8 {folder} --timeout 5"))
}

/// Follows as `/studio/live`, while the encoder writes an ended playlist of `0.ts` again and again.
fn follow_beside_encoder(overlay: &Overlay) -> Outcome {
    let mut command = overlay.command();
    command.args(["publish", "--follow", text(&overlay.path("out/index.m3u8")), "/studio/live"]);
    let follower = std::thread::spawn(move || Outcome::of(&mut command));
    eventually("it has met a new playlist", || {
        list(overlay, &["0.ts"], END);
        follower.is_finished()
    });
    follower.join().unwrap()
}

#[test]
fn no_link_or_pipe_is_published_as_a_piece() {
    let overlay = start(&[]);
    overlay.write("home/passwords", "not for viewers");
    overlay.write("out/digits.ts", "5a".repeat(32));
    symlink(overlay.path("home/passwords"), overlay.path("out/link.ts")).unwrap();
    symlink(overlay.path("home"), overlay.path("out/hd")).unwrap();
    run("mkfifo", &[text(&overlay.path("out/pipe.ts"))]);
    for piece in ["link.ts", "hd/passwords", "pipe.ts", "digits.ts"] {
        list(&overlay, &[piece], END);
        assert!(follow_as(&overlay, "/studio/live").fails_with(1).contains(piece));
    }
    assert_eq!(overlay.listed("names"), 0);
}

#[test]
fn the_last_matchs_playlist_is_not_published_as_the_next_match() {
    let overlay = start(&[]);
    overlay.write("out/0.ts", "the first match");
    list(&overlay, &["0.ts"], END);
    follow_as(&overlay, "/studio/first").succeeds();
    assert!(follow_by_default(&overlay, "/studio/live").fails_with(1).contains("earlier stream"));
    assert_eq!(overlay.get("/studio/live/0.ts", &[]), Err(3));

    overlay.write("out/0.ts", "the other match");
    follow_beside_encoder(&overlay).succeeds();
    assert_eq!(overlay.get("/studio/live/0.ts", &[]).unwrap(), b"the other match");
}

#[test]
fn an_old_playlist_is_taken_only_by_the_stream_that_it_continues() {
    let overlay = start(&[]);
    overlay.write("out/0.ts", "a rehearsal");
    overlay.write("out/1.ts", "its end");
    list(&overlay, &["0.ts", "1.ts"], END);
    assert!(follow_by_default(&overlay, "/studio/live").fails_with(1).contains("earlier stream"));
    assert_eq!(overlay.listed("names"), 0);

    overlay.publish("/studio/rehearsal/0.ts", b"a rehearsal");
    assert_eq!(follow_by_default(&overlay, "/studio/rehearsal").succeeds()["pieces"], 1);
}

#[test]
fn a_stream_whose_pieces_names_had_other_bytes_fails() {
    let overlay = start(&[]);
    overlay.publish("/studio/live/0.ts", b"last week");
    overlay.line("retire /studio/live/0.ts").succeeds();
    overlay.write("out/0.ts", "this week");
    list(&overlay, &["0.ts"], END);
    assert!(follow_as(&overlay, "/studio/live").fails_with(1).contains("/studio/live/0.ts"));
    assert_eq!(overlay.listed("channels"), 0);
}

#[test]
fn pieces_with_whole_addresses_are_published_or_refused() {
    let overlay = start(&[]);
    overlay.write("out/seg/0.ts", "video");
    let follower = overlay.follow("out/index.m3u8");
    eventually("it has met a new playlist", || {
        list(&overlay, &["https://edge.example/match/seg/0.ts"], END);
        follower.is_finished()
    });
    assert!(follower.join().unwrap().fails_with(1).contains("edge.example"));

    list(&overlay, &["https://edge.example/studio/live/seg/0.ts"], END);
    follow_as(&overlay, "/studio/live").succeeds();
    assert_eq!(overlay.get("/studio/live/seg/0.ts", &[]).unwrap(), b"video");
}

#[test]
fn a_leftover_that_has_the_last_matchs_addresses_begins_no_stream() {
    let overlay = start(&[]);
    list(&overlay, &["https://edge.example/studio/first/0.ts"], END);
    assert!(follow_by_default(&overlay, "/studio/live").fails_with(1).contains("earlier stream"));
}

#[test]
fn a_stream_with_session_data_a_gap_and_no_last_line_end_is_whole() {
    let overlay = start(&[]);
    let data = "#EXT-X-SESSION-DATA:DATA-ID=\"chapters\",URI=\"chapters.json\"";
    overlay.write(
        "out/index.m3u8",
        format!("#EXTM3U\n{data}\n#EXT-X-STREAM-INF:BANDWIDTH=9\nhd.m3u8"),
    );
    overlay.write(
        "out/hd.m3u8",
        format!("#EXTM3U\n#EXT-X-GAP\n#EXTINF:2,\n0.ts\n#EXTINF:2,\n1.ts\n{END}"),
    );
    overlay.write("out/chapters.json", "[]");
    overlay.write("out/1.ts", "video");
    assert_eq!(follow_as(&overlay, "/studio/live").succeeds()["pieces"], 2);
    assert_eq!(overlay.get("/studio/live/chapters.json", &[]).unwrap(), b"[]");
}

#[test]
fn a_follower_that_was_frozen_takes_no_playlist_back() {
    let overlay = start(&[]);
    let playlist = overlay.path("out/index.m3u8");
    let mut command = overlay.command();
    command.args(["publish", "--follow", "--as-found", text(&playlist), "/studio/live"]);
    let mut frozen = command.stdout(Stdio::null()).spawn().unwrap();
    overlay.wait_for("/studio/live/index.m3u8", &overlay.encode("out", 0, ""));

    ORIGINS.iter().for_each(|id| overlay.pause(id).unwrap());
    overlay.encode("out", 1, "");
    eventually("it has read the second version", || {
        let open = fs::read_dir(format!("/proc/{}/fd", frozen.id())).unwrap().flatten();
        open.filter_map(|it| fs::read_link(it.path()).ok()).any(|it| it.ends_with("out/1.ts"))
    });
    kill_process(Pid::from_child(&frozen), Signal::STOP).unwrap();
    ORIGINS.iter().for_each(|id| overlay.resume(id).unwrap());

    overlay.encode("out", 2, END);
    let other = overlay.follow("out/index.m3u8").join().unwrap();
    let moves = || overlay.line("channel log /studio/live/index.m3u8").json["moves"].clone();
    let before = moves();
    kill_process(Pid::from_child(&frozen), Signal::CONT).unwrap();
    assert!(frozen.wait().unwrap().success());
    other.succeeds();
    assert_eq!(before.as_array().unwrap().len(), 2);
    assert_eq!(moves(), before);
}

#[test]
fn a_rehearsal_that_has_just_ended_is_not_published_as_the_match() {
    let overlay = start(&[]);
    overlay.write("out/0.ts", "a rehearsal");
    list(&overlay, &["0.ts"], END);
    assert!(follow_by_default(&overlay, "/studio/live").fails_with(1).contains("--as-found"));
    assert_eq!(overlay.listed("names"), 0);
    overlay.write("out/0.ts", "the match");
    follow_beside_encoder(&overlay).succeeds();
    assert_eq!(overlay.get("/studio/live/0.ts", &[]).unwrap(), b"the match");
}

#[test]
fn a_new_mode_does_not_make_a_leftover_new() {
    let overlay = start(&[]);
    overlay.write("out/0.ts", "a rehearsal");
    list(&overlay, &["0.ts"], END);
    let playlist = overlay.path("out/index.m3u8");
    std::thread::scope(|scope| {
        let follower = scope.spawn(|| follow_by_default(&overlay, "/studio/live"));
        eventually("it has given up", || {
            fs::set_permissions(&playlist, fs::Permissions::from_mode(0o640)).unwrap();
            follower.is_finished()
        });
        follower.join().unwrap().fails_with(1);
    });
    assert_eq!(overlay.listed("names"), 0);
}

fn list_qualities(overlay: &Overlay, qualities: &[&str]) {
    let line = |quality| format!("#EXT-X-STREAM-INF:BANDWIDTH=1\n{quality}/index.m3u8\n");
    overlay.write(
        "out/index.m3u8",
        format!("#EXTM3U\n{}", String::from_iter(qualities.iter().map(line))),
    );
}

/// Follows `out/index.m3u8`, and has the encoder `write` once the command has looked at the folder.
fn follow_and_then(overlay: &Overlay, write: impl FnOnce()) -> Outcome {
    std::thread::scope(|scope| {
        let follower = scope
            .spawn(|| overlay.line("publish --follow out/index.m3u8 /studio/live --timeout 40"));
        eventually("it has asked about a leftover", || {
            let metrics = overlay.metrics("registry-0").unwrap();
            metrics.sum_where("registry_requests_total", "kind", "channel") > 0.0
        });
        write();
        follower.join().unwrap()
    })
}

#[test]
fn qualities_that_have_ended_before_they_are_listed_are_new_and_a_leftover_list_holds_up_none() {
    let overlay = start(&[]);
    overlay.encode("out/old", 0, END);
    list_qualities(&overlay, &["old"]);
    let followed = follow_and_then(&overlay, || {
        overlay.encode("out/hd", 0, END);
        overlay.encode("out/sd", 0, END);
        list_qualities(&overlay, &["hd", "sd"]);
    });
    assert_eq!(followed.succeeds()["pieces"], 2);
    assert_eq!(overlay.get("/studio/live/old/0.ts", &[]), Err(3));
}

#[test]
fn a_new_list_does_not_make_a_leftover_quality_new() {
    let overlay = start(&[]);
    overlay.encode("out/hd", 0, END);
    std::thread::scope(|scope| {
        let follower = scope.spawn(|| follow_by_default(&overlay, "/studio/live"));
        eventually("it has given up", || {
            list_qualities(&overlay, &["hd"]);
            follower.is_finished()
        });
        assert!(follower.join().unwrap().fails_with(1).contains("hd/index.m3u8 has not changed"));
    });
    assert_eq!(overlay.listed("names"), 0);
}

//! Loose files and live streams, and what a publish asks of the registry.

mod expiries;
mod files;
mod new_keys;
mod streams;

use std::{fs, thread};

use ridgeline_proof::testing::name;

use super::{ORIGINS, block_on, start, studio};
use crate::common::{Outcome, Overlay, eventually, noise, text};

const EACH: &str = "publish --each replays /studio/replays --unchanged-for 0";

impl Overlay {
    pub(super) fn write(&self, path: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(path).parent().unwrap()).unwrap();
        fs::write(self.path(path), bytes).unwrap();
    }

    /// Writes a piece and then a playlist of the last two, as an encoder does. Gives the playlist.
    fn encode(&self, folder: &str, piece: u64, end: &str) -> String {
        self.write(&format!("{folder}/{piece}.ts"), noise(piece, 100_000));
        self.write(&format!("{folder}/{}.ts", piece + 1), "the start of the next piece");
        let pieces = (piece.saturating_sub(1)..=piece).map(|at| format!("#EXTINF:2,\n{at}.ts\n"));
        let playlist = format!("#EXTM3U\n{}{end}", String::from_iter(pieces));
        self.write(&format!("{folder}/index.m3u8"), &playlist);
        playlist
    }

    /// It may begin before or after the first playlist is written.
    fn follow(&self, path: &str) -> thread::JoinHandle<Outcome> {
        let mut command = self.command();
        command.args(["publish", "--follow", "--as-found", text(&self.path(path)), "/studio/live"]);
        thread::spawn(move || Outcome::of(&mut command))
    }

    fn wait_for(&self, path: &str, body: &str) {
        eventually(path, || self.curl("edge-0", path, &["-L"]).1 == body.as_bytes());
    }
}

#[test]
fn a_stream_in_two_qualities_is_followed_through_an_outage_and_expires_whole() {
    let mut overlay = start(&[]);
    let top = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=2\nhd/index.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=1\nsd/index.m3u8\n";
    overlay.write("out/top.m3u8", top);
    let follower = overlay.follow("out/top.m3u8");
    for piece in 0..4 {
        let down = if piece == 2 { &["registry-0", ORIGINS[0], ORIGINS[1]][..] } else { &[] };
        down.iter().for_each(|id| overlay.kill(id).unwrap());
        let end = if piece == 3 { "#EXT-X-ENDLIST\n" } else { "" };
        let playlists =
            ["hd", "sd"].map(|to| (to, overlay.encode(&format!("out/{to}"), piece, end)));
        down.iter().for_each(|id| overlay.restart(id).unwrap());
        for (quality, playlist) in playlists {
            overlay.wait_for(&format!("/studio/live/{quality}/index.m3u8"), &playlist);
            let bytes = overlay.get(&format!("/studio/live/{quality}/{piece}.ts"), &[]).unwrap();
            assert!(bytes == noise(piece, 100_000));
        }
        overlay.wait_for("/studio/live/top.m3u8", top);
    }
    assert_eq!(follower.join().unwrap().succeeds()["channel"], "/studio/live/top.m3u8");
    assert_eq!(overlay.get("/studio/live/hd/4.ts", &[]), Err(3));

    let history = overlay.listed("history_bytes");
    overlay.line("expire /studio/live --after 1s").succeeds();
    eventually("its history is given back", || overlay.listed("history_bytes") < history / 10);
    eventually("nothing is left", || overlay.listed("names") + overlay.listed("channels") == 0);
}

#[test]
fn a_follower_overwrites_neither_a_move_by_hand_nor_a_piece() {
    let overlay = start(&[]);
    let follower = overlay.follow("out/index.m3u8");
    overlay.wait_for("/studio/live/index.m3u8", &overlay.encode("out", 0, ""));
    overlay.publish("/studio/live/off-air.m3u8", b"off air");
    overlay.line("channel set /studio/live/index.m3u8 /studio/live/off-air.m3u8").succeeds();
    overlay.encode("out", 1, "");
    assert!(follower.join().unwrap().fails_with(1).contains("off-air"));
    overlay.wait_for("/studio/live/index.m3u8", "off air");

    // An encoder that starts again counts from 0.
    overlay.line("channel delete /studio/live/index.m3u8").succeeds();
    overlay.write("out/0.ts", "another match");
    assert!(overlay.follow("out/index.m3u8").join().unwrap().fails_with(1).contains("/0.ts"));
    assert_eq!(overlay.listed("channels"), 0);
    assert!(overlay.follow("out/0.ts").join().unwrap().fails_with(1).contains("no HLS playlist"));
}

#[test]
fn a_follower_stops_if_a_piece_changes_after_it_was_published() {
    let overlay = start(&[]);
    let follower = overlay.follow("out/index.m3u8");
    let first = overlay.encode("out", 0, "");
    overlay.wait_for("/studio/live/index.m3u8", &first);
    // The encoder has started again, or had listed the piece before it was whole.
    overlay.write("out/0.ts", noise(9, 100_000));
    overlay.encode("out", 1, "#EXT-X-ENDLIST\n");
    assert!(follower.join().unwrap().fails_with(1).contains("/0.ts"));
    overlay.wait_for("/studio/live/index.m3u8", &first);
}

#[test]
fn a_quality_that_the_top_playlist_lists_only_later_is_followed_too() {
    let overlay = start(&[]);
    let follower = overlay.follow("out/top.m3u8");
    let mut top = "#EXTM3U\n".to_owned();
    for quality in ["hd", "sd"] {
        let playlist = overlay.encode(&format!("out/{quality}"), 0, "");
        top += &format!("#EXT-X-STREAM-INF:BANDWIDTH=1\n{quality}/index.m3u8\n");
        overlay.write("out/top.m3u8", &top);
        overlay.wait_for("/studio/live/top.m3u8", &top);
        overlay.wait_for(&format!("/studio/live/{quality}/index.m3u8"), &playlist);
    }
    for folder in ["out/hd", "out/sd"] {
        overlay.encode(folder, 1, "#EXT-X-ENDLIST\n");
    }
    assert_eq!(follower.join().unwrap().succeeds()["pieces"], 4);
}

#[test]
fn each_file_of_a_folder_is_published_by_itself_and_a_rerun_adds_only_what_is_new() {
    let overlay = start(&[]);
    for number in 0..600 {
        overlay.write(&format!("replays/{}/{number}.dem", number % 3), noise(number, 2000));
    }
    overlay.write("replays/large.dem", noise(600, 5 << 20));
    overlay.write("replays/running.part", "half a match");
    let each = || overlay.line(&format!("{EACH} --exclude *.part"));
    assert_eq!(each().succeeds()["new_names"], 601);
    assert_eq!(overlay.get("/studio/replays", &[]), Err(3), "there is no release");
    overlay.line("retire /studio/replays/0/0.dem").succeeds();

    overlay.write("replays/1/1.dem", "other bytes");
    overlay.write("replays/new.dem", "new");
    assert!(each().fails_with(1).contains("/studio/replays/1/1.dem"));
    assert_eq!(overlay.get("/studio/replays/new.dem", &[]).unwrap(), b"new");
    assert_eq!(overlay.get("/studio/replays/1/1.dem", &[]).unwrap(), noise(1, 2000));
    fs::remove_file(overlay.path("replays/1/1.dem")).unwrap();
    let again = each().succeeds();
    assert_eq!([&again["new_names"], &again["already_published"], &again["retired"]], [0, 600, 1]);
}

#[test]
fn a_publish_asks_the_registry_little_and_hears_only_of_its_own_rows() {
    let overlay = start(&[]);
    overlay.line("publisher add rival").succeeds();
    overlay.write("list", "1");
    overlay.line("publish list /rival/1 --channel /rival/now").succeeds();
    // Origins make requests too, but none of these kinds.
    let kinds = [
        "outlook",
        "publish",
        "channel",
        "tables",
        "look_up",
        "balance",
        "challenge",
        "log_since",
        "log",
        "survey",
    ];
    let requests = || {
        let metrics = overlay.metrics("registry-0").unwrap();
        kinds.map(|kind| metrics.sum_where("registry_requests_total", "kind", kind) as u64)
    };
    let mut expected = requests();
    for (line, looks) in [("/studio/1", 0), ("/studio/2 --channel /studio/now", 1)] {
        overlay.line(&format!("publish list {line}")).succeeds();
        expected[0] += 3;
        expected[1] += 1;
        expected[2] += looks;
        assert_eq!(requests(), expected, "{kinds:?}");
    }
    let tables = block_on(async {
        let publisher = studio(&overlay).await;
        let outlook = publisher.registry().outlook(vec![], &[name("/studio/1")]).await;
        outlook.unwrap().tables.head()
    });
    let heads = [tables.keys, tables.channels, tables.members, tables.publishers];
    assert_eq!(heads.map(|head| head.rows), [1, 0, 3, 1]);
}

#[test]
fn a_file_that_is_being_written_is_published_only_once_it_is_closed() {
    use std::io::Write;

    let overlay = start(&[]);
    overlay.write("replays/over.dem", "a whole match");
    let mut running = fs::File::create(overlay.path("replays/running.dem")).unwrap();
    running.write_all(b"the first half").unwrap();
    let each = overlay.line(EACH).succeeds();
    assert_eq!([&each["new_names"], &each["being_written"]], [1, 1]);

    let follow = EACH.split(' ').chain(["--follow"]);
    let mut follower =
        overlay.command().current_dir(overlay.path("")).args(follow).spawn().unwrap();
    overlay.write("replays/next.dem", "another match");
    eventually("a new file appears", || overlay.get("/studio/replays/next.dem", &[]).is_ok());
    running.write_all(b", and the second").unwrap();
    drop(running);
    let read = || overlay.get("/studio/replays/running.dem", &[]);
    eventually("the closed file appears", || read().is_ok());
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert_eq!(read().unwrap(), b"the first half, and the second");
}

#[test]
fn a_file_is_left_to_a_writer_that_no_list_of_processes_shows() {
    let overlay = start(&[]);
    overlay.write("replays/over.dem", "a whole match");
    // The writer knows it by another path, as one in another container does.
    let _running = fs::File::create(overlay.path("elsewhere")).unwrap();
    fs::hard_link(overlay.path("elsewhere"), overlay.path("replays/running.dem")).unwrap();
    let each = overlay.line(EACH).succeeds();
    assert_eq!([&each["new_names"], &each["being_written"]], [1, 1]);
}

#[test]
fn no_odd_entry_of_a_folder_keeps_its_other_files_from_being_published() {
    use std::os::unix::ffi::OsStrExt;

    let overlay = start(&[]);
    overlay.write("replays/first.dem", "one");
    overlay.write("replays/line\nbreak.dem", "two");
    overlay.write(&format!("replays/{}deep.dem", format!("{:0250}/", 0).repeat(5)), "three");
    let folder = overlay.path("replays");
    fs::write(folder.join(std::ffi::OsStr::from_bytes(b"caf\xe9.dem")), "four").unwrap();
    std::os::unix::fs::symlink(overlay.path("outside"), folder.join("link")).unwrap();
    std::os::unix::net::UnixListener::bind(folder.join("socket")).unwrap();
    let refused = overlay.line(EACH).fails_with(1);
    for part in ["published 1 files", r"line\nbreak.dem", "deep.dem", r"caf\xE9.dem"] {
        assert!(refused.contains(part), "{refused}");
    }
    assert_eq!(overlay.get("/studio/replays/first.dem", &[]).unwrap(), b"one");

    let follow = EACH.split(' ').chain(["--follow"]);
    let mut follower =
        overlay.command().current_dir(overlay.path("")).args(follow).spawn().unwrap();
    overlay.write("replays/next.dem", "another match");
    eventually("a new file appears", || overlay.get("/studio/replays/next.dem", &[]).is_ok());
    follower.kill().and_then(|()| follower.wait()).unwrap();
}

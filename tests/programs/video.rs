//! ffmpeg, on a replay and on a live stream.

use std::fs;
use std::process::{Command, Stdio};

use crate::common::{Overlay, eventually};
use crate::{output_of, overlay, program, url};

fn ffmpeg(overlay: &Overlay) -> Command {
    let mut ffmpeg = program(overlay, "ffmpeg");
    ffmpeg.args(["-nostdin", "-v", "error"]);
    ffmpeg
}

/// Encodes a test picture, with a key frame each second, to `output`.
pub fn record(overlay: &Overlay, seconds: u32, output: &[&str]) {
    let picture = format!("testsrc2=duration={seconds}:size=320x240:rate=10");
    let codec = ["-c:v", "libx264", "-preset", "ultrafast", "-crf", "1", "-g", "10"];
    output_of(ffmpeg(overlay).args(["-f", "lavfi", "-i", &picture]).args(codec).args(output));
}

/// Prints a digest of the decoded frames.
fn decode(overlay: &Overlay, options: &[&str], input: &str) -> Command {
    let mut ffmpeg = ffmpeg(overlay);
    ffmpeg.args(options).args(["-i", input, "-f", "md5", "-"]);
    ffmpeg
}

#[test]
fn ffmpeg_seeks_in_a_replay_whose_index_is_at_the_end() {
    let overlay = overlay();
    record(&overlay, 30, &["match.mp4"]);
    overlay.ridgeline(&["publish", "match.mp4", "/studio/match.mp4"]).succeeds();
    let frames = |input: &str| output_of(&mut decode(&overlay, &["-ss", "21"], input));
    assert_eq!(frames(&url(&overlay, "/studio/match.mp4")), frames("match.mp4"));
    overlay.line("channel set /studio/latest /studio/match.mp4").succeeds();
    assert_eq!(frames(&url(&overlay, "/studio/latest")), frames("match.mp4"));
}

#[test]
fn ffmpeg_follows_a_live_stream_through_a_channel() {
    const PIECES: usize = 5;
    const CHANNEL: &str = "/studio/live/now.m3u8";
    let overlay = overlay();
    let pieces = ["-hls_time", "1", "-hls_list_size", "0", "-hls_segment_filename", "%d.ts"];
    record(&overlay, PIECES as u32, &[&pieces[..], &["whole.m3u8"]].concat());
    let whole = fs::read_to_string(overlay.path("whole.m3u8")).unwrap();
    let broadcast = |piece: usize| {
        let (file, name) = (format!("{piece}.ts"), format!("/studio/live/{piece}.ts"));
        assert_eq!(overlay.curl("edge-0", &name, &[]).0, 404, "asked for early");
        overlay.ridgeline(&["publish", &file, &name]).succeeds();
        let end = if piece + 1 < PIECES {
            whole.find(&file).unwrap() + file.len() + 1
        } else {
            whole.len()
        };
        fs::write(overlay.path("so-far.m3u8"), &whole[..end]).unwrap();
        let playlist = format!("/studio/live/{piece}.m3u8");
        overlay.ridgeline(&["publish", "so-far.m3u8", &playlist, "--channel", CHANNEL]).succeeds();
    };
    let sent = || overlay.metrics("edge-0").unwrap().sum("http_sent_bytes");

    broadcast(0);
    let mut viewer = decode(&overlay, &["-live_start_index", "0"], &url(&overlay, CHANNEL));
    let viewer = viewer.stdout(Stdio::piped()).spawn().unwrap();
    let first_piece = fs::metadata(overlay.path("0.ts")).unwrap().len();
    eventually("the viewer has the first piece", || sent() > first_piece as f64);
    (1..PIECES).for_each(broadcast);
    let seen = String::from_utf8(viewer.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(seen, output_of(&mut decode(&overlay, &[], "whole.m3u8")));
}

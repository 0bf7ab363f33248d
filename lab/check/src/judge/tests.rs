//! Each rule, with the legal history beside the one that breaks it. Times are in seconds.

use ridgeline_proof::testing::{label, name};
use ridgeline_proof::{Hash, KeyId};

use super::*;
use crate::history::{Ending, Install, Mark};

const FILE: &str = "/studio/patch";
const OURS: Content = Content { seed: 1, length: 100 };
const OTHER: Content = Content { seed: 2, length: 100 };
const OLD: KeyId = KeyId([1; 16]);
const NEW: KeyId = KeyId([2; 16]);

fn at(second: u64, what: What) -> Event {
    Event { start: second * 1_000_000, end: second * 1_000_000 + 1000, what }
}

fn publish(content: Content, by_thief: bool, acked: bool) -> What {
    What::Publish { name: name(FILE), content, key: OLD, by_thief, acked }
}

fn download(bytes: &[u8], ending: Result<(), Failure>) -> Read {
    Read {
        name: name(FILE),
        player: Player::Http(label("edge-0")),
        range: None,
        digest: Hash::of(bytes),
        flow: vec![Mark { at: 0, taken: bytes.len() as u64, given: bytes.len() as u64 }],
        ending,
    }
}

fn got(content: Content) -> What {
    What::Read(download(&content.bytes(), Ok(())))
}

fn told(failure: Failure) -> What {
    What::Read(download(&[], Err(failure)))
}

fn served(content: Content, key: KeyId) -> What {
    let served = Served { key, bytes: 100, digest: Hash::of(&content.bytes()), verdict: None };
    What::Probe { node: label("core-0"), name: name(FILE), index: 0, answer: Ok(served) }
}

fn revoke(acked: bool) -> Event {
    at(10, What::Revoke { key: OLD, acked })
}

fn resign() -> Event {
    at(30, What::Resign { old: OLD, new: NEW, acked: true })
}

/// The promises broken by `events`, in a run that healed before they began.
fn broken(events: impl IntoIterator<Item = Event>) -> Vec<Promise> {
    let events: Vec<_> = [at(0, What::Healed)].into_iter().chain(events).collect();
    judge(&events).iter().map(|violation| violation.promise).collect()
}

/// The same, after the owner's publish was acknowledged at second 2.
fn after_publish(events: impl IntoIterator<Item = Event>) -> Vec<Promise> {
    broken([at(2, publish(OURS, false, true))].into_iter().chain(events))
}

#[test]
fn a_download_is_the_published_bytes_or_a_failed_prefix() {
    let prefix = |ending| at(3, What::Read(download(&OURS.range(0, 40), ending)));
    assert_eq!(after_publish([at(3, got(OURS)), prefix(Err(Failure::Unavailable))]), []);
    assert_eq!(after_publish([prefix(Ok(()))]), [Promise::P3]);
    assert_eq!(after_publish([at(3, got(OTHER))]), [Promise::P3]);
    assert_eq!(after_publish([at(1, got(OURS))]), [Promise::P3]);
}

#[test]
fn a_name_has_one_meaning() {
    assert_eq!(after_publish([at(2, publish(OTHER, false, false))]), []);
    assert_eq!(after_publish([at(2, publish(OTHER, false, true))]), [Promise::P3]);
    let race = [OURS, OTHER].map(|content| at(1, publish(content, false, false)));
    assert_eq!(
        broken(race.into_iter().chain([at(3, got(OTHER)), at(4, got(OURS))])),
        [Promise::P3]
    );
}

#[test]
fn a_negative_answer_is_fresh() {
    assert_eq!(after_publish([at(2, told(Failure::NotFound))]), []);
    assert_eq!(after_publish([at(3, told(Failure::NotFound))]), [Promise::P6]);
    assert_eq!(after_publish([revoke(false), at(11, told(Failure::Revoked))]), []);
    assert_eq!(after_publish([at(9, told(Failure::Revoked)), revoke(true)]), [Promise::P6]);
    assert_eq!(
        after_publish([revoke(true), resign(), at(31, told(Failure::Revoked))]),
        [Promise::P6]
    );
}

#[test]
fn a_relay_sends_only_what_was_signed() {
    assert_eq!(after_publish([at(3, served(OURS, OLD))]), []);
    assert_eq!(after_publish([at(3, served(OTHER, OLD))]), [Promise::P1]);
    assert_eq!(after_publish([at(3, served(OURS, NEW))]), [Promise::P1]);
    let scan = What::Scan { node: label("edge-0"), seeds: vec![], forgeries: 1 };
    assert_eq!(after_publish([at(3, scan)]), [Promise::P1]);
}

#[test]
fn a_revoked_key_dies_after_ten_seconds() {
    let scan = What::Scan { node: label("edge-0"), seeds: vec![OURS.seed], forgeries: 0 };
    for what in [got(OURS), served(OURS, OLD), scan, publish(OURS, true, true)] {
        assert_eq!(after_publish([revoke(true), at(20, what.clone())]), []);
        assert_eq!(after_publish([revoke(false), at(21, what.clone())]), []);
        assert_eq!(after_publish([revoke(true), at(21, what)]), [Promise::P4]);
    }
}

/// A download from second 5 to 25, of which so much had reached the player by second 21.
fn slow(by_deadline: u64) -> Event {
    let flow = [(5, 0, 10), (21, 30, by_deadline), (25, 100, 100)];
    let flow =
        flow.map(|(second, taken, given)| Mark { at: second * 1_000_000, taken, given }).into();
    let what = What::Read(Read { flow, ..download(&OURS.bytes(), Ok(())) });
    Event { start: 5_000_000, end: 25_000_000, what }
}

#[test]
fn a_slow_reader_gets_only_what_it_had_buffered() {
    assert_eq!(after_publish([revoke(true), slow(100)]), []);
    assert_eq!(after_publish([revoke(true), slow(99)]), [Promise::P4]);
}

#[test]
fn signing_again_restores_the_owner_and_not_the_thief() {
    let rest = || [revoke(true), resign(), at(31, got(OURS))];
    assert_eq!(after_publish(rest()), []);
    assert_eq!(broken([at(2, publish(OURS, true, true))].into_iter().chain(rest())), [Promise::P4]);
    assert_eq!(after_publish([revoke(true), resign(), at(31, served(OURS, OLD))]), [Promise::P4]);
}

#[test]
fn a_channel_settles_two_seconds_after_a_move() {
    let channel = name("/studio/stable");
    let set = |second, to, acked| {
        at(second, What::Move { channel: channel.clone(), release: name(to), acked })
    };
    let found = |second, to| {
        at(
            second,
            What::Resolve {
                channel: channel.clone(),
                player: Player::Exposed,
                found: Ok(name(to)),
            },
        )
    };
    let moved = |acked, read| broken([set(1, "/studio/1", true), set(5, "/studio/2", acked), read]);
    assert_eq!(moved(true, found(7, "/studio/1")), []);
    assert_eq!(moved(false, found(8, "/studio/1")), []);
    assert_eq!(moved(true, found(8, "/studio/1")), [Promise::P6]);
    assert_eq!(moved(true, found(4, "/studio/2")), [Promise::P6]);
}

#[test]
fn what_was_acknowledged_is_read_after_healing() {
    assert_eq!(after_publish([at(5, What::Healed), at(6, got(OURS))]), []);
    assert_eq!(after_publish([at(4, got(OURS)), at(5, What::Healed)]), [Promise::P2]);
    assert_eq!(judge(&[]).len(), 1);
}

#[test]
fn a_frozen_edge_is_excused_only_what_its_kernel_held() {
    let large = Content { seed: 3, length: FROZEN_EDGE_BYTES + 1 };
    let leak = |bytes| {
        let flow = [(21, 0), (25, bytes)].map(|(second, taken)| Mark {
            at: second * 1_000_000,
            taken,
            given: taken,
        });
        let read = download(&large.range(0, bytes), Err(Failure::Unavailable));
        let what = What::Read(Read { flow: flow.into(), ..read });
        let read = Event { start: 5_000_000, end: 25_000_000, what };
        let frozen = at(9, What::Absent { node: label("edge-0") });
        broken([at(2, publish(large, false, true)), frozen, revoke(true), read])
    };
    assert_eq!(leak(FROZEN_EDGE_BYTES), []);
    assert_eq!(leak(FROZEN_EDGE_BYTES + 1), [Promise::P4]);
}

/// An update of a folder that holds release 1, after the channel moved on to release 2.
fn update(after: &str, ending: Ending, earlier: Option<What>) -> Vec<Promise> {
    let (channel, print) = (name("/studio/game"), |text: &str| Hash::of(text.as_bytes()));
    let ship = |(second, release): (u64, &str)| {
        let (fingerprint, release) = (print(release), name(release));
        let moved = What::Move { channel: channel.clone(), release: release.clone(), acked: true };
        [at(second, What::Ship { release, fingerprint, acked: true }), at(second + 1, moved)]
    };
    let install = What::Install(Install {
        asked: channel.clone(),
        is_update: true,
        is_exposed: false,
        before: print("/studio/1"),
        after: print(after),
        lost_save: false,
        bytes_downloaded: None,
        ending,
    });
    let shipped = [(1, "/studio/1"), (3, "/studio/2")].into_iter().flat_map(ship);
    broken(shipped.chain(earlier.map(|what| at(8, what))).chain([at(9, install)]))
}

#[test]
fn an_update_ends_in_the_exact_release_or_changes_nothing() {
    let done = |release| Ending::Ok(name(release));
    assert_eq!(update("/studio/2", done("/studio/2"), None), []);
    assert_eq!(update("a mixture", done("/studio/2"), None), [Promise::Releases]);
    assert_eq!(update("/studio/1", done("/studio/1"), None), [Promise::P6]);
    assert_eq!(update("a mixture", Ending::Killed, None), []);
    assert_eq!(update("/studio/1", Ending::Unavailable, None), []);
    assert_eq!(update("a mixture", Ending::Unavailable, None), [Promise::Releases]);
    assert_eq!(update("/studio/1", Ending::Error("a panic".into()), None), [Promise::Releases]);
}

#[test]
fn a_release_lacks_nothing_until_it_is_retired() {
    let lacks = |what, earlier| update("/studio/1", Ending::NotFound(name(what)), earlier);
    let retire = |release| Some(What::Retire { release: name(release), acked: false });
    assert_eq!(lacks("/studio/2/file", None), [Promise::Releases]);
    assert_eq!(lacks("/studio/2/file", retire("/studio/1")), [Promise::Releases]);
    assert_eq!(lacks("/studio/2/file", retire("/studio/2")), []);
    assert_eq!(lacks("/studio/2", None), [Promise::P6]);
    assert_eq!(lacks("/studio/game", None), [Promise::P6]);
}

#[test]
fn a_retired_release_is_not_installed() {
    let release = name("/studio/2");
    let retire = |acked| Some(What::Retire { release: release.clone(), acked });
    assert_eq!(update("/studio/2", Ending::Ok(release.clone()), retire(false)), []);
    assert_eq!(update("/studio/2", Ending::Ok(release.clone()), retire(true)), [Promise::Retire]);
}

#[test]
fn a_retire_that_never_took_effect_excuses_no_missing_release() {
    let (release, fingerprint) = (name("/studio/1"), Hash::of(b"1"));
    let get = |second, ending| {
        let (asked, [before, after]) = (release.clone(), [fingerprint; 2]);
        let (is_update, is_exposed, lost_save, bytes_downloaded) = (false, false, false, None);
        let install = Install {
            asked,
            is_update,
            is_exposed,
            before,
            after,
            lost_save,
            bytes_downloaded,
            ending,
        };
        at(second, What::Install(install))
    };
    let installed_at = |second| {
        broken([
            at(1, What::Ship { release: release.clone(), fingerprint, acked: true }),
            at(2, What::Retire { release: release.clone(), acked: false }),
            get(3, Ending::NotFound(release.clone())),
            get(second, Ending::Ok(release.clone())),
        ])
    };
    assert_eq!(installed_at(13), []);
    assert_eq!(installed_at(14), [Promise::P6]);
}

#[test]
fn a_retired_file_is_gone_after_ten_seconds() {
    let retire = |acked| at(10, What::Retire { release: name(FILE), acked });
    assert_eq!(
        after_publish([retire(true), at(11, told(Failure::NotFound)), at(20, got(OURS))]),
        []
    );
    assert_eq!(after_publish([retire(true), at(21, got(OURS))]), [Promise::Retire]);
    assert_eq!(after_publish([retire(false), at(21, got(OURS))]), []);
    let denied = [retire(false), at(11, told(Failure::NotFound)), at(22, got(OURS))];
    assert_eq!(after_publish(denied), [Promise::P6]);
    let finished = at(30, What::Retire { release: name(FILE), acked: true });
    let retried = [retire(false), at(11, told(Failure::NotFound)), at(22, got(OURS)), finished];
    assert_eq!(after_publish(retried), [Promise::P6]);
    let split = |served| {
        let mut split = at(9, What::SplitRetire { name: name(FILE) });
        split.end = at(25, What::Healed).end;
        [retire(false), at(11, told(Failure::NotFound)), split, at(served, got(OURS))]
    };
    assert_eq!(after_publish(split(22)), []);
    assert_eq!(after_publish(split(36)), [Promise::P6]);
    assert_eq!(after_publish([retire(true), slow(100)]), []);
    assert_eq!(after_publish([retire(true), slow(99)]), [Promise::Retire]);
}

#[test]
fn a_name_whose_key_is_replaced_before_its_revocation_is_never_revoked() {
    let replace = |second, old, new| at(second, What::Resign { old, new, acked: true });
    let gone = Event { start: 3_000_000, ..at(40, told(Failure::Revoked)) };
    assert_eq!(after_publish([revoke(true), replace(11, OLD, NEW), gone.clone()]), []);
    assert_eq!(after_publish([replace(9, OLD, NEW), revoke(true), gone.clone()]), [Promise::P6]);
    let again = [replace(12, NEW, KeyId([3; 16])), at(13, What::Revoke { key: NEW, acked: true })];
    let twice = |read| [replace(9, OLD, NEW), revoke(true), read].into_iter().chain(again.clone());
    assert_eq!(after_publish(twice(gone)), [Promise::P6]);
    assert_eq!(after_publish(twice(at(40, got(OURS)))), []);
}

fn order(second: u64, folders: &[&str], acked: bool) -> Event {
    let folders = folders.iter().map(|it| it.to_string()).collect();
    at(second, What::MirrorOrder { mirror: label("cdn"), folders, acked })
}

fn asked(second: u64) -> Event {
    at(second, What::MirrorAsked { mirror: label("cdn"), name: name(FILE), had: true })
}

fn given(second: u64) -> Event {
    at(second, What::MirrorGiven { mirror: label("cdn"), name: name(FILE) })
}

#[test]
fn a_mirror_is_asked_and_served_only_until_a_window_after_it_has_lost_the_folder() {
    let both = [Promise::Mirrors, Promise::MirrorsGet];
    let added = || order(2, &["/studio"], true);
    assert_eq!(broken([added(), asked(1), given(1)]), both);
    for rest in [&[][..], &["/studio/other"], &["/studio/pat"]] {
        let after = |acked, second| [added(), order(5, rest, acked), asked(second), given(second)];
        assert_eq!(broken(after(true, 15)), []);
        assert_eq!(broken(after(true, 16)), both);
        assert_eq!(broken(after(false, 16)), []);
    }
    let again = order(20, &["/studio"], false);
    assert_eq!(broken([added(), order(5, &[], true), again, asked(21), given(21)]), []);
}

#[test]
fn a_mirror_has_no_dealings_in_what_is_paid_and_gets_nothing_revoked_or_retired() {
    let after = |event| {
        let published = at(1, publish(OURS, false, false));
        broken([published, order(2, &["/studio"], true), event, asked(30), given(30)])
    };
    let sale = |folder: &str| at(10, What::Sale { folder: folder.into() });
    assert_eq!(after(sale("/studio/other")), []);
    assert_eq!(after(sale(FILE)), [Promise::Tickets; 2]);
    assert_eq!(after(revoke(true)), [Promise::P4]);
    assert_eq!(after(at(10, What::Retire { release: name(FILE), acked: true })), [Promise::Retire]);
}

#[test]
fn mirrors_that_carry_nothing_while_nodes_fail_are_no_pass() {
    let mended = at(5, What::Mended { kind: "kill".into(), node: label("edge-1") });
    let with = |event| broken([order(2, &["/studio"], true), mended.clone(), event]);
    assert_eq!(with(asked(3)), [Promise::Progress]);
    assert_eq!(with(given(6)), [Promise::Progress]);
    assert_eq!(with(asked(6)), []);
}

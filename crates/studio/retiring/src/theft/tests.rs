use super::*;
use crate::testing::{World, full, key_id, short, short_of};

/// Key 0 is stolen, and the thief begins with the next entry, on a machine of its own.
fn steal(world: &mut World) -> Theft {
    world.machine = Some(666);
    world.revoke(0);
    Theft {
        keys: vec![key_id(0)],
        since: Since::Entry(world.size),
        trusts_older: false,
        keep: Vec::new(),
        discard: Vec::new(),
    }
}

/// The record has what machine 0 published.
fn assess(theft: &Theft, world: &World) -> Damage {
    let record = |binding: &Binding| {
        let item = world.evidence.inventory.get(&binding.name)?;
        Some(Grounds::Own).filter(|_| item.publish.machine == Some(0))
    };
    theft.assess(&world.evidence, record).unwrap()
}

#[test]
fn what_the_thief_changed_goes_back_and_what_it_published_stays_offline() {
    let mut world = World::new();
    world.release("1", &["game"]).point("stable", "1").file("old").retire("old");
    let theft = steal(&mut world);
    world.release("2", &["game"]).point("stable", "2").point("junk", "2").retire("1").revive("old");
    let damage = assess(&theft, &world);
    assert_eq!(short_of(&damage.retired), "1 1/.block-0 1/game");
    assert_eq!(short_of(&damage.unsigned), "1 1/.block-0 1/game");
    assert_eq!(short_of(&damage.revived), "old");
    assert_eq!(short_of(&damage.unknown), "2 2/.block-0 2/game");
    assert_eq!(damage.channels, [(full("stable"), Some(full("1"))), (full("junk"), None)].into());
}

/// Key 1, which is valid, finds live all that is under `folder`.
fn repeat_undo(world: &mut World, folder: &str) {
    let thief = std::mem::replace(&mut world.key, 1);
    let (position, by) = world.act();
    let channel = format!("{}/.ridgeline/all-back", full(folder)).parse().unwrap();
    let note = ChannelMove { channel, from: None, to: None, by };
    world.evidence.log.push((position, Entry::Channel(note)));
    world.key = thief;
}

#[test]
fn a_repeated_undo_keeps_only_what_was_back_by_then_and_had_not_been_deleted() {
    let mut world = World::new();
    world.release("a/1", &["deleted", "game"]).retire("a/1").file("a/live");
    for name in ["a/deleted", "a/kept", "a/later", "b"] {
        world.file(name).retire(name);
    }
    let theft = steal(&mut world);
    for name in
        ["a/1", "a/1/.ridgeline/block-0", "a/1/deleted", "a/1/game", "a/deleted", "a/kept", "b"]
    {
        world.revive(name);
    }
    world.retire("a/live");
    world.evidence.undeleted.extend([full("a/1/deleted"), full("a/deleted")]);
    repeat_undo(&mut world, "a");
    world.revive("a/later");
    let damage = assess(&theft, &world);
    let again = "a/1 a/1/.block-0 a/1/deleted a/1/game a/deleted a/later b";
    assert_eq!([short_of(&damage.revived), short_of(&damage.retired)], [again, "a/live"]);
}

#[test]
fn a_start_that_is_too_late_signs_nothing_unless_the_owner_says_so() {
    let mut world = World::new();
    world.machine = Some(666);
    world.file("evil");
    let mut theft = steal(&mut world);
    world.file("later").retire("evil");
    let damage = assess(&theft, &world);
    assert_eq!([short_of(&damage.unsigned), short_of(&damage.unvouched)], ["", "evil"]);
    assert_eq!(
        short_of(&damage.retired),
        "evil",
        "it may be the owner's, so its hold must not end"
    );
    theft.trusts_older = true;
    assert_eq!(short_of(&assess(&theft, &world).unsigned), "evil");
}

#[test]
fn a_name_goes_by_the_key_that_published_it() {
    use Grounds::{Own, Trust, Unstated};
    // Key 0 is stolen, 1 is valid and 2 was replaced.
    for (published, signed, record, is_owners) in [
        (0, 0, Some(Own), true),
        (0, 0, Some(Unstated), true),
        (0, 0, Some(Trust), false),
        (0, 0, None, false),
        (0, 1, Some(Own), true),
        (0, 1, Some(Unstated), false),
        (0, 1, Some(Trust), false),
        (0, 1, None, false),
        (1, 0, None, true),
        (2, 0, Some(Trust), true),
        (2, 0, None, false),
    ] {
        let mut world = World::new();
        let theft = steal(&mut world);
        world.key = published;
        world.file("a").sign_again("a", signed).revoke(2);
        let damage = theft.assess(&world.evidence, |_| record).unwrap();
        assert_eq!(damage.unknown.is_empty(), is_owners, "{published} {signed} {record:?}");
        // A fingerprint of version 0.3 no longer counts once the name is signed again.
        assert_eq!(damage.claimed.len(), usize::from(is_owners && record == Some(Unstated)));
        assert_eq!(damage.unsigned.len(), usize::from(is_owners && signed == 0));
    }
}

#[test]
fn a_newer_name_that_the_thief_retired_comes_back_only_if_that_serves_nothing() {
    let mut world = World::new();
    world.file("evil/withdrawn").retire("evil/withdrawn");
    let mut theft = steal(&mut world);
    world.release("1", &["game"]).file("signed").sign_again("signed", 1).file("junk");
    world.revive("evil/withdrawn").release("evil", &["withdrawn"]);
    world.retire("1").retire("signed").retire("junk").retire("evil");
    theft.discard = vec!["/studio/junk".into()];
    let damage = assess(&theft, &world);
    assert_eq!(short_of(&damage.retired), "1 1/.block-0 1/game");
    assert_eq!(short_of(&damage.unsigned), "");
}

#[test]
fn the_owner_can_name_what_to_keep_and_what_to_discard_but_no_older_name_is_discarded() {
    let mut world = World::new();
    world.machine = Some(7);
    world.file("older");
    let mut theft = steal(&mut world);
    world.file("evil").file("replays/1");
    theft.keep = vec!["/studio/replays".into()];
    theft.discard = vec!["/studio".into()];
    let damage = assess(&theft, &world);
    assert_eq!([short_of(&damage.unsigned), short_of(&damage.discard)], ["replays/1", "evil"]);
}

#[test]
fn the_publish_that_ended_in_the_thiefs_first_move_is_not_taken_for_older() {
    for was_for_the_channel in [true, false] {
        let mut world = World::new();
        world.machine = Some(666);
        world.file("2/listed").file("2/neighbour").release("2", &["game", "listed"]);
        let channel = Some(full("stable")).filter(|_| was_for_the_channel);
        world.edit(&full("2"), |release| release.publish.channel = channel);
        let theft = Theft { trusts_older: true, ..steal(&mut world) };
        world.point("stable", "2");
        let damage = assess(&theft, &world);
        let found = [&damage.unknown, &damage.undated, &damage.unsigned].map(short_of);
        match was_for_the_channel {
            true => assert_eq!(found, ["2 2/.block-0 2/game", "2/listed", "2/neighbour"]),
            false => assert_eq!(found, ["", "2 2/.block-0 2/game 2/listed", "2/neighbour"]),
        }
    }
}

#[test]
fn a_release_is_not_signed_while_a_file_of_it_stays_offline() {
    let mut world = World::new();
    world.release("1", &["game"]).edit(&full("1/game"), |file| file.publish.machine = None);
    let theft = steal(&mut world);
    let damage = assess(&theft, &world);
    assert_eq!([short_of(&damage.unsigned), short_of(&damage.lost)], ["1/.block-0", "1"]);
}

#[test]
fn a_release_that_expired_after_the_thief_moved_its_channel_comes_back() {
    let mut world = World::new();
    world.release("1", &[]).release("other", &[]).point("stable", "1");
    let theft = steal(&mut world);
    world.file("evil").point("stable", "evil");
    world.key = 1;
    world.retire("1").retire("other");
    assert_eq!(short_of(&assess(&theft, &world).retired), "1 1/.block-0");
}

#[test]
fn an_expiry_goes_back_to_what_the_thief_found() {
    let by = |key: Option<u32>| Some(Expiry { seconds: 30, key: key.map(key_id) });
    let thiefs = Some(Expiry { seconds: 1, key: Some(key_id(0)) });
    for (was, now, trusts_older, expected) in [
        (by(None), None, false, Some(Some(30))),
        (by(Some(1)), thiefs, false, Some(Some(30))),
        (None, thiefs, false, Some(None)),
        (by(Some(0)), None, false, None),
        (by(Some(0)), None, true, Some(Some(30))),
    ] {
        let mut world = World::new();
        let theft = Theft { trusts_older, ..steal(&mut world) };
        let folder = full("replays");
        let (position, by) = world.act();
        world.evidence.expiry_log.push(ExpiryChange { folder: folder.clone(), was, position, by });
        world.evidence.expiries.extend(now.map(|now| (folder.clone(), now)));
        let damage = assess(&theft, &world);
        assert_eq!(damage.expiries.get(&folder).copied(), expected, "{was:?} {now:?}");
        assert_eq!(short(damage.unvouched_expiries.keys()).is_empty(), expected.is_some());
    }
}

#[test]
fn a_start_that_is_later_than_all_that_the_keys_did_is_refused() {
    let mut world = World::new();
    world.file("a").file("b");
    let theft = steal(&mut world);
    let end = world.size;
    world.key = 1;
    world.file("c");
    for (since, is_in_time) in [
        (Since::Entry(end), true),
        (Since::Entry(end + 1), false),
        (Since::Time(end - 1), true),
        (Since::Time(end), false),
        (Since::Time(end + 100), false),
    ] {
        let checked = Theft { since, ..theft.clone() }.check_not_late(&world.evidence);
        assert_eq!(checked.is_ok(), is_in_time, "{since:?}");
    }
}

#[test]
fn trust_in_a_stolen_key_does_not_clear_a_name_from_an_earlier_theft() {
    // Key 2 was stolen earlier. The thief of key 0 signs its name again, and then the valid key 1 does.
    for (signers, record, is_owners) in [
        (&[0, 1][..], Some(Grounds::Trust), false),
        (&[0, 1], Some(Grounds::Unstated), false),
        (&[0, 1], None, false),
        (&[0, 1], Some(Grounds::Own), true),
        (&[1], None, true),
    ] {
        for trusts_older in [false, true] {
            let mut world = World::new();
            world.key = 2;
            world.file("evil").revoke(2);
            let former = world.evidence.inventory.get(&full("evil")).unwrap().binding.clone();
            world.evidence.former.insert(full("evil"), former);
            let theft = Theft { trusts_older, ..steal(&mut world) };
            for signer in signers {
                world.sign_again("evil", *signer);
            }
            let damage = theft.assess(&world.evidence, |_| record).unwrap();
            assert_eq!(damage.unknown.is_empty(), is_owners, "{signers:?} {record:?}");
            assert_eq!(damage.suspects.is_empty(), is_owners);
            let discarding = Theft { discard: vec!["/studio".into()], ..theft };
            let damage = discarding.assess(&world.evidence, |_| record).unwrap();
            assert_eq!(damage.discard.is_empty(), is_owners);
        }
    }
}

/// The owner publishes at about 1,000 s. The theft begins at 5,000 s with two retires, the first of which
/// gets this date. Gives what an undo brings back, unless it is refused.
fn undo_with_first_retire_dated(date: u64) -> Option<String> {
    let mut world = World::new();
    world.size = 1000;
    world.file("a").file("b");
    world.size = 5000;
    let theft = Theft { since: Since::Time(5000), ..steal(&mut world) };
    world.retire("a").retire("b");
    let (_, Entry::Hold { by, .. }) = &mut world.evidence.log[0] else { unreachable!() };
    by.unix_seconds = date;
    let damage = theft.assess(&world.evidence, |_| Some(Grounds::Own)).ok()?;
    Some(short_of(&damage.retired))
}

#[test]
fn a_time_is_refused_if_the_act_before_it_was_dated_by_a_clock_that_went_back() {
    assert_eq!(undo_with_first_retire_dated(5000).unwrap(), "a b");
    assert_eq!(undo_with_first_retire_dated(900), None);
}

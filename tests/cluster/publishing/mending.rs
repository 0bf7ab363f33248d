//! A publish succeeds only if origins have the trees that its names are bound to, old ones included.

use std::fs;
use std::os::unix::fs::FileExt;

use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;

use super::{ORIGINS, block_on, hold_for, start, studio};
use crate::common::{Overlay, eventually, noise};
use crate::paid::{mint, sell};

const MIB: usize = 1 << 20;

impl Overlay {
    /// Writes a build whose `game` is mostly the same in every version, and whose `pack` is not.
    fn version(&self, number: u8, length: usize) -> Vec<u8> {
        let (folder, pack) = (self.path(&format!("v{number}")), noise(number.into(), length));
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("game"), [noise(0, 200_000), vec![number; 5000]].concat()).unwrap();
        fs::write(folder.join("pack"), &pack).unwrap();
        pack
    }

    /// Flips a bit of these bytes on every origin.
    fn rot_everywhere(&self, bytes: &[u8]) {
        self.flip_everywhere(&bytes[100_000..100_064]);
    }

    /// Damages the header of the tree that has the delta between these releases.
    fn rot_delta(&self, base: &str, release: &str) {
        let delta = ridgeline_release::delta_name(&name(release), Some(&name(base))).unwrap();
        self.flip_everywhere(delta.as_str().as_bytes());
    }

    fn flip_everywhere(&self, sought: &[u8]) {
        for id in ORIGINS {
            let flip = |pack| {
                let at =
                    fs::read(&pack).unwrap().windows(sought.len()).position(|it| it == sought)?;
                let file = fs::File::options().write(true).open(pack).unwrap();
                file.write_all_at(&[sought[0] ^ 1], at as u64).ok()
            };
            eventually("it has the bytes", || {
                self.packs(id).into_iter().filter_map(flip).count() > 0
            });
        }
    }

    #[track_caller]
    fn assert_installs(&self, folder: &str, pack: &[u8]) {
        self.line(&format!("update /studio/stable {folder} --timeout 10")).succeeds();
        assert!(fs::read(self.path(folder).join("pack")).unwrap() == pack);
    }
}

#[test]
fn the_same_command_mends_a_release_and_its_delta() {
    let overlay = start(&[]);
    let [_, pack] = [1, 2].map(|number| overlay.version(number, 300_000));
    overlay.line("publish v1 /studio/1 --channel /studio/stable").succeeds();
    let publish = "publish v2 /studio/2 --channel /studio/stable --timeout 8";
    overlay.line(publish).succeeds();
    overlay.rot_everywhere(&pack);
    overlay.rot_delta("/studio/1", "/studio/2");
    overlay.line(publish).succeeds();
    let delta = ridgeline_release::delta_name(&name("/studio/2"), Some(&name("/studio/1")));
    assert!(overlay.get(delta.unwrap().as_str(), &[]).is_ok());
    overlay.assert_installs("new", &pack);
}

#[test]
fn the_same_command_mends_a_delta_whose_base_has_become_free() {
    let overlay = start(&[]);
    sell(&overlay, 1);
    let [_, pack] = [1, 2].map(|number| overlay.version(number, 300_000));
    // Only a patch from a free base may correct such bytes.
    let mut game = fs::read(overlay.path("v2/game")).unwrap();
    game.iter_mut().step_by(97).for_each(|byte| *byte = byte.wrapping_add(16));
    fs::write(overlay.path("v2/game"), game).unwrap();
    overlay.line("publish v1 /studio/dlc/1 --channel /studio/stable").succeeds();
    let publish = "publish v2 /studio/dlc/2 --channel /studio/stable --timeout 8";
    overlay.line(publish).succeeds();
    overlay.line("publisher set studio --no-ticket /studio/dlc").succeeds();
    overlay.rot_delta("/studio/dlc/1", "/studio/dlc/2");
    overlay.rot_everywhere(&pack);
    overlay.line(publish).succeeds();
    overlay.assert_installs("new", &pack);
}

#[test]
fn the_same_command_mends_a_release_whose_base_has_become_paid() {
    let overlay = start(&[]);
    let [_, pack] = [1, 2].map(|number| overlay.version(number, 300_000));
    let mut game = fs::read(overlay.path("v2/game")).unwrap();
    game.iter_mut().step_by(97).for_each(|byte| *byte = byte.wrapping_add(16));
    fs::write(overlay.path("v2/game"), game).unwrap();
    overlay.line("publish v1 /studio/full/1 --channel /studio/stable").succeeds();
    let publish = "publish v2 /studio/full/2 --channel /studio/stable --timeout 8";
    overlay.line(publish).succeeds();
    sell(&overlay, 1);
    overlay.line("publisher set studio --require-ticket /studio/full --delete-deltas").succeeds();
    overlay.rot_everywhere(&pack);
    let code = overlay.line(publish).code;
    assert_eq!(code, 0, "a tree that held a deleted delta cannot be mended");
    let ticket = mint(&overlay, "--names /studio/full");
    assert!(overlay.get("/studio/full/2/pack", &["--ticket", &ticket]).unwrap() == pack);
}

fn mend_after_every_disk_is_lost(secret: &str) {
    let mut overlay = start(&[]);
    let run =
        |overlay: &Overlay, words: &str| _ = overlay.line(&format!("{words}{secret}")).succeeds();
    overlay.line("secret new secret").succeeds();
    let [_, pack] = [1, 2].map(|number| overlay.version(number, 5 * MIB));
    // It compresses, so the second release copies blocks of the first.
    let text = Vec::from_iter(noise(3, 6 * MIB).iter().map(|byte| b'a' + byte % 16));
    ["v1/text", "v2/text"].iter().for_each(|it| fs::write(overlay.path(it), &text).unwrap());
    run(&overlay, "publish v1 /studio/1 --channel /studio/stable");
    run(&overlay, "update /studio/stable old");
    let publish = "publish v2 /studio/2 --channel /studio/stable --timeout 8";
    run(&overlay, publish);
    let stores = [&ORIGINS[..], &["core-0", "edge-0"]].concat();
    stores.iter().for_each(|id| overlay.wipe(id));
    stores.iter().for_each(|id| overlay.restart(id).unwrap());
    run(&overlay, "publish v1 /studio/1");
    run(&overlay, publish);
    for folder in ["old", "new"] {
        run(&overlay, &format!("update /studio/stable {folder}"));
        assert!(fs::read(overlay.path(folder).join("pack")).unwrap() == pack);
    }
}

#[test]
fn the_same_commands_mend_large_files_blocks_and_deltas_after_every_disk_is_lost() {
    mend_after_every_disk_is_lost("");
}

#[test]
fn the_same_commands_mend_secret_releases_after_every_disk_is_lost() {
    mend_after_every_disk_is_lost(" --secret secret");
}

#[test]
fn a_held_release_whose_trees_are_lost_stays_retired_until_they_are_mended() {
    let overlay = start(&[hold_for(3600)]);
    let pack = overlay.version(2, 300_000);
    // The pack shares its tree with a file that the release's publish does not have.
    let publish_with_neighbour = || {
        let items =
            ["/studio/2/pack", "/studio/neighbour"].map(|it| Item::bytes(name(it), pack.clone()));
        block_on(async {
            studio(&overlay).await.with_revival().publish(items.into()).await.unwrap()
        });
    };
    publish_with_neighbour();
    overlay.line("publish v2 /studio/2").succeeds();
    overlay.line("retire /studio/2").succeeds();
    overlay.rot_everywhere(&pack);
    let publish = "publish v2 /studio/2 --channel /studio/stable --timeout 8 --revive";
    let refused = overlay.line(publish).fails_with(1);
    assert!(refused.contains("no origin has a good copy of /studio/2/pack"), "{refused}");
    overlay.line("ls /studio/2").fails_with(3);
    publish_with_neighbour();
    overlay.line(publish).succeeds();
    overlay.assert_installs("new", &pack);
}

#[test]
fn a_file_that_shared_its_lost_tree_is_mended_only_with_its_neighbour() {
    let (overlay, files) = (start(&[]), [1, 2].map(|seed| noise(seed, 200_000)));
    let item = |at: usize| Item::bytes(name(&format!("/studio/{at}")), files[at].clone());
    block_on(async { studio(&overlay).await.publish(vec![item(0), item(1)]).await.unwrap() });
    overlay.rot_everywhere(&files[0]);
    fs::write(overlay.path("file"), &files[0]).unwrap();
    overlay.line("publish file /studio/0 --timeout 8").fails_with(1);
    block_on(async { studio(&overlay).await.publish(vec![item(1), item(0)]).await.unwrap() });
    assert!(overlay.get("/studio/0", &[]).unwrap() == files[0]);
}

/// Has eight files of `out` in one tree, and gives the bytes of the one that has rotted on every origin.
fn with_a_rotten_replay() -> (Overlay, Vec<u8>) {
    let overlay = start(&[]);
    let files = Vec::from_iter((0..8).map(|number| noise(number, 110_000)));
    let mut items = Vec::new();
    for (number, bytes) in files.iter().enumerate() {
        overlay.write(&format!("out/{number}"), bytes);
        items.push(Item::bytes(name(&format!("/studio/replays/{number}")), bytes.clone()));
    }
    block_on(async { studio(&overlay).await.publish(items).await.unwrap() });
    overlay.rot_everywhere(&files[3]);
    (overlay, files[3].clone())
}

#[test]
#[should_panic(expected = "known issue: a tree is made again only from all of its files")]
fn a_rerun_of_each_mends_a_file_whose_neighbour_has_left_the_folder() {
    let (overlay, _) = with_a_rotten_replay();
    fs::remove_file(overlay.path("out/7")).unwrap();
    let rerun = overlay.line("publish --each out /studio/replays --unchanged-for 0");
    let is_lost = rerun.stderr.contains("a good copy of");
    assert!(!is_lost, "known issue: a tree is made again only from all of its files");
    rerun.succeeds();
}

#[test]
fn a_rerun_of_each_mends_small_files_that_share_a_tree() {
    let (overlay, rotten) = with_a_rotten_replay();
    // They part the files of that tree by more than one batch can hold.
    (0..600).for_each(|number| overlay.write(&format!("out/4-{number}"), "new"));
    overlay.line("publish --each out /studio/replays --unchanged-for 0").succeeds();
    assert!(overlay.get("/studio/replays/3", &[]).unwrap() == rotten);
}

#[test]
fn mending_a_release_does_not_vouch_for_a_list_that_a_thief_gave_it() {
    let overlay = start(&[]);
    overlay.line("overlay export publisher studio thief").succeeds();
    let as_thief =
        |words: &str| overlay.line(&format!("{words} --config thief/ridgeline.toml")).succeeds();
    let [pack, ..] = [1, 2, 3].map(|number| overlay.version(number, 300_000));
    overlay.line("publish v1 /studio/1").succeeds();
    fs::write(overlay.path("v2/hook"), "evil").unwrap();
    fs::write(overlay.path("parts.toml"), "once = ['hook']").unwrap();
    as_thief("publish v2 /studio/evil --channel /studio/stable --parts parts.toml");
    overlay.line("update /studio/stable game").succeeds();
    as_thief("channel set /studio/stable /studio/1 --delta --allow-kind-change");
    overlay.rot_everywhere(&pack);
    overlay.line("publish v1 /studio/1 --channel /studio/stable --timeout 8").succeeds();
    overlay.revoke_key();
    overlay.line("key add studio").succeeds();
    overlay.line("key resign studio").succeeds();
    overlay.line("update /studio/stable game").succeeds();
    assert!(!overlay.path("game/hook").exists(), "the thief's file stays");
}

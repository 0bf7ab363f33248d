//! Histories are words: `+a` binds a, `*a` binds it to other content, `-a` retires it and `!a` deletes
//! it. `>a` moves the channel to it.

use bytes::Bytes;
use ridgeline_proof::catalogue::compaction::{Gap, SignedCompaction};
use ridgeline_proof::catalogue::{Act, ChannelMove};
use ridgeline_proof::testing::{TestKey, name, operator, replica, secret};
use ridgeline_proof::{ChannelRow, Name, Tables, codec};
use tempfile::TempDir;

use super::*;

const CHANNEL: &str = "/s/stable";

fn entry(word: &str) -> Entry {
    let text = format!("/s/{}", &word[1..]);
    let bind = |bytes| Entry::Bind((*TestKey::new("s", 0).sign_file(&text, bytes).file).clone());
    let by = Act { key: None, unix_seconds: 0 };
    match &word[..1] {
        "+" => bind(b"one"),
        "*" => bind(b"two"),
        "-" => Entry::Hold { name: name(&text), by },
        "!" => Entry::Retire(name(&text)),
        _ => Entry::Channel(ChannelMove {
            channel: name(CHANNEL),
            from: None,
            to: Some(name(&text)),
            by,
        }),
    }
}

struct Origin {
    folder: TempDir,
    catalogue: Catalogue,
    tables: Tables,
    era: u64,
    branch: Option<Branch>,
    attested_size: u64,
}

impl Origin {
    fn after(history: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let catalogue = Catalogue::open(&folder.path().join("catalogue")).unwrap();
        let mut origin = Self {
            folder,
            catalogue,
            tables: Tables::default(),
            era: 1,
            branch: None,
            attested_size: 0,
        };
        origin.save_checkpoint();
        origin.follow(history);
        origin
    }

    fn follow(&mut self, history: &str) {
        for entry in history.split_whitespace().map(entry) {
            self.catalogue.append(&[Bytes::from(codec::encode(&entry))]).unwrap();
            if let Entry::Channel(ChannelMove { channel, to: Some(release), .. }) = entry {
                let row = ChannelRow { channel, release };
                self.tables.channels = self.tables.channels.with(row).unwrap();
            }
        }
    }

    fn save_checkpoint(&self) {
        let checkpoint =
            Checkpoint::new(self.era, self.branch, self.catalogue.size(), &self.tables);
        checkpoint.save(self.folder.path(), &self.catalogue).unwrap();
    }

    fn compact(&mut self, gap: Gap) {
        self.save_checkpoint();
        let head = self.catalogue.head();
        let signer = (&secret("registry-0"), operator().sign(&replica(0)));
        let signed = SignedCompaction::sign(signer, self.era, head.size, vec![gap]);
        let compaction = signed.check(&operator().public()).unwrap();
        let next = self.catalogue.successor(Some(&compaction)).unwrap();
        let (positions, gaps) = next.next_page(head.size);
        let sparse = self.catalogue.sparse_page(positions, &gaps, head.size).unwrap();
        next.append_sparse(&sparse.page, &sparse.subtrees, &head).unwrap().unwrap();
        self.catalogue = next;
    }

    /// Restores a backup of `era`, and describes what that has lost.
    fn restore(&mut self, era: u64, backup: &str) -> String {
        let folder = self.folder.path().to_owned();
        keep(&folder, &self.catalogue, self.era, self.attested_size).unwrap();
        self.era = self.era.max(era) + 1;
        self.catalogue = Catalogue::open(&folder.join(self.era.to_string())).unwrap();
        self.tables = Tables::default();
        self.follow(backup);
        let branch = Branch { era, sequence: 0, catalogue: self.catalogue.head() };
        self.branch = Some(branch);
        compare(&folder, &self.catalogue, self.era, branch).unwrap();
        self.save_checkpoint();

        let lost = read_lost_changes(&path(&folder, self.era)).unwrap();
        let Some(lost) = lost.filter(|lost| lost.is_whole) else { return "cannot tell".into() };
        let short = |name: &Name| name.as_str()[3..].to_owned();
        let names = lost.names.iter().map(|(name, fate)| format!("{}:{fate:?}", short(name)));
        let targets = lost.channels.values().flatten().map(|target| format!(">{}", short(target)));
        Vec::from_iter(names.chain(targets)).join(" ")
    }
}

#[test]
fn what_a_compaction_has_dropped_is_found_all_the_same() {
    let backup = "+a -a +b >b";
    let mut origin = Origin::after(&format!("{backup} >a !b +a"));
    origin.compact(0..6);
    assert_eq!(origin.restore(1, backup), "a:Live b:Gone >a");
    assert_eq!(origin.restore(1, backup), "a:Live b:Gone >a");
}

#[test]
fn a_longer_catalogue_is_later_only_if_it_begins_with_the_known_one() {
    let known = "+a +b >a -b";
    assert_eq!(Origin::after(known).restore(1, "+a +b >a -b +b >b +c"), ">b");
    assert_eq!(Origin::after(known).restore(1, "+a +b >b -a +c"), "a:Live b:Held c:Gone >a");
}

#[test]
fn a_name_that_one_restore_lost_is_not_taken_for_deleted_by_the_next() {
    let mut origin = Origin::after("+a +b +c +d !c -d");
    assert_eq!(origin.restore(1, "+a"), "");
    assert_eq!(origin.restore(1, "+a +b +c +d"), "c:Gone d:Held");
}

#[test]
fn a_name_that_may_have_been_deleted_or_has_other_content_is_in_doubt() {
    let mut origin = Origin::after("+a +b +c");
    origin.restore(1, "+a");
    origin.follow("+b !b *c");
    origin.compact(1..3);
    assert_eq!(origin.restore(1, "+a +b +c"), "b:Unknown c:Unknown");
}

#[test]
fn signing_a_name_again_does_not_overrule_its_lost_retire() {
    let mut origin = Origin::after("+a -a");
    origin.restore(1, "+a");
    origin.follow("+a");
    assert_eq!(origin.restore(1, "+a"), "a:Held");
}

#[test]
fn after_a_discard_a_later_backup_is_taken_as_it_is() {
    let mut origin = Origin::after("+a >a +b >b -a");
    origin.restore(1, "+a >a");
    discard(origin.folder.path(), origin.era).unwrap();
    assert_eq!(origin.restore(1, "+a >a +b >b -a"), ">b");
}

#[test]
fn an_origin_that_lacks_the_backups_era_or_its_channels_vouches_for_nothing() {
    assert_eq!(Origin::after("+a").restore(2, "+a"), "cannot tell");
    let mut origin = Origin::after("+a");
    fs::remove_file(origin.folder.path().join("checkpoint")).unwrap();
    assert_eq!(origin.restore(1, "+a"), "cannot tell");
}

#[test]
fn changes_that_version_0_4_has_kept_outlast_the_next_restore() {
    let mut origin = Origin::after("+a");
    origin.restore(1, "+a");
    fs::remove_file(unapplied_path(origin.folder.path(), 2)).unwrap();
    let first = ((1_u64, 2_u64), 1_u64, vec![("/s/a", false)], Vec::<()>::new(), true);
    state_file::write(&path(origin.folder.path(), 2), 1, &first).unwrap();
    assert_eq!(origin.restore(1, "+a"), "a:Held");
}

#[test]
fn acknowledged_entries_that_neither_the_origin_nor_the_backup_has_are_not_passed_over() {
    for (backup, expected) in [("+a", "cannot tell"), ("+a -a", "")] {
        assert_eq!(Origin { attested_size: 2, ..Origin::after("+a") }.restore(1, backup), expected);
    }
}

#[test]
fn a_name_that_was_retired_again_and_then_purged_is_gone_at_the_next_restore() {
    let mut origin = Origin::after("+a -a");
    origin.restore(1, "+a");
    origin.follow("-a !a +b");
    origin.compact(0..3);
    assert_eq!(origin.restore(1, "+a"), "a:Gone");
}

#[test]
fn the_moves_of_a_deleted_channel_keep_their_authors_through_a_compaction() {
    let mut origin = Origin::after("+a >a +b");
    origin.tables = Tables::default();
    origin.compact(1..2);
    origin.restore(1, "+a");
    let lost = read_lost_changes(&path(origin.folder.path(), origin.era)).unwrap().unwrap();
    assert_eq!(lost.acts, [entry(">a")]);
}

#[test]
fn a_redo_that_got_halfway_is_no_news_at_the_next_restore() {
    let backup = "+a +b >a";
    let history = "+a +b >a >b +c >c";
    for next_backup in [backup, history] {
        let mut origin = Origin::after(history);
        origin.restore(1, backup);
        origin.follow(">b >a");
        assert_eq!(origin.restore(1, next_backup), ">c");
    }

    let mut origin = Origin::after("+a -a +a");
    origin.restore(1, "+a");
    origin.follow("-a");
    assert_eq!(origin.restore(1, "+a"), "a:Live");
}

/// Whether `a` is found withdrawn, if so many other names were deleted between it and a compaction.
fn is_remembered_before(deletions: usize) -> bool {
    let mut origin = Origin::after("+b +a !a");
    let deletion = |number| Bytes::from(codec::encode(&entry(&format!("!{number}"))));
    origin.catalogue.append(&Vec::from_iter((0..deletions).map(deletion))).unwrap();
    origin.follow("+c");
    origin.compact(1..origin.catalogue.size() - 1);
    origin.restore(1, "+b");
    let lost = read_lost_changes(&path(origin.folder.path(), origin.era)).unwrap().unwrap();
    lost.withdrawn.contains(&name("/s/a"))
}

#[test]
fn a_lost_names_deletion_outlasts_a_compaction() {
    assert!(is_remembered_before(100));
}

#[test]
#[should_panic(expected = "known issue: an early deletion is forgotten")]
fn a_lost_names_deletion_outlasts_any_number_of_later_ones() {
    let is_remembered = is_remembered_before(crate::limits::DELETED_NAMES_KEPT);
    assert!(is_remembered, "known issue: an early deletion is forgotten");
}

#[test]
fn a_disk_that_is_newer_than_a_restore_vouches_for_no_backup_from_before_it() {
    let newcomer = || {
        let mut origin = Origin::after("");
        fs::remove_file(origin.folder.path().join("checkpoint")).unwrap();
        assert_eq!(origin.restore(1, "+a"), "cannot tell");
        origin
    };
    assert_eq!(newcomer().restore(1, "+a +b"), "cannot tell");
    let mut origin = newcomer();
    origin.follow("-a");
    assert_eq!(origin.restore(2, "+a"), "a:Held");
    assert_eq!(origin.restore(1, "+a"), "cannot tell");
}

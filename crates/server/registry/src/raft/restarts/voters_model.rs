//! Tries every set of old disks, and of replicas that answer, after the voters have changed.
//!
//! [`super::model`] has fixed voters and every order of messages. Here nothing moves: a history has
//! been committed, all have crashed, and one replica starts. If the rule lets it through and no
//! answer holds the last entry, that entry can be lost.

use std::collections::BTreeSet;

use super::{Answer, Answers, Incarnation, Incarnations, Roll};

/// One entry for each word. Each replica is a voter, a learner, drained, or not admitted yet.
type History = &'static str;

const HISTORIES: [History; 7] = [
    // From one to three, added together and one by one
    "V-- Vll VVl VVV VVV",
    "V-- Vl- VV- VVl VVV VVV",
    // Two of three are drained, and resumed
    "VVV VVd Vdd VVd VVV VVV",
    // From three to five, one by one and together
    "VVV-- VVVl- VVVV- VVVVl VVVVV VVVVV",
    "VVV-- VVVll VVVVV VVVVV",
    // From two to five
    "VV--- VVl-- VVV-- VVVll VVVVl VVVVV",
    // From five to three
    "VVVVV VVVdV VVVdd VVVdd",
];

/// A fourth replica takes the place of one that is drained, at once or when it is resumed.
const REPLACEMENTS: [History; 2] = ["VVV- VVVl VVVV VVdV VVdV", "VVVV VVVd VVVV VVdV VVdV"];

/// How many entries each replica's disk has.
type Disks = Vec<usize>;
type Rule = fn(&Answers<usize, usize>, &BTreeSet<usize>, &Roll<usize>) -> bool;

#[derive(Clone, Copy, PartialEq)]
enum Seeds {
    Latest,
    AsOldAsTheDisk,
    /// As old as the disk, and the origins have told of the replicas of this entry.
    FromOrigins(usize),
}

fn current(answers: &Answers<usize, usize>, voters: &BTreeSet<usize>, roll: &Roll<usize>) -> bool {
    answers.cover(voters, roll, |&entries| Some(entries).filter(|&entries| entries > 0))
}

/// Trusts any set of voters that have all answered, with the learners if they are an even number.
fn all_voters(
    answers: &Answers<usize, usize>,
    voters: &BTreeSet<usize>,
    roll: &Roll<usize>,
) -> bool {
    let needed = if voters.len().is_multiple_of(2) { &roll.admitted } else { voters };
    current(answers, voters, roll) || needed.iter().all(|id| answers.get(id).is_some())
}

fn those(entry: &str, kinds: &str) -> BTreeSet<usize> {
    entry.char_indices().filter(|(_, kind)| kinds.contains(*kind)).map(|(id, _)| id).collect()
}

fn subsets(size: usize) -> impl Iterator<Item = BTreeSet<usize>> {
    (0..1 << size).map(move |bits| (0..size).filter(|id| bits >> id & 1 == 1).collect())
}

/// The disks that can be left when every entry was committed, and then `lost` went back.
fn possible_disks<'a>(
    entries: &'a [&str],
    lost: &'a BTreeSet<usize>,
) -> impl Iterator<Item = Disks> + 'a {
    let (size, lengths) = (entries[0].len() as u32, entries.len() + 1);
    let nth = move |number: usize| (0..size).map(|id| number / lengths.pow(id) % lengths).collect();
    (0..lengths.pow(size)).map(nth).filter(|disks: &Disks| {
        let holds_majority = |entry: &str, at: usize| {
            let voters = those(entry, "V");
            2 * voters.iter().filter(|&id| lost.contains(id) || disks[*id] > at).count()
                > voters.len()
        };
        let is_committed = |(at, entry): (usize, &&str)| {
            // A change of several voters at once also takes a majority of the former ones.
            let before = entries[at.saturating_sub(1)];
            let is_joint = those(entry, "V").symmetric_difference(&those(before, "V")).count() > 1;
            holds_majority(entry, at) && (!is_joint || holds_majority(before, at))
        };
        let was_admitted =
            |(id, &held): (usize, &usize)| held == 0 || entries[held - 1].as_bytes()[id] != b'-';
        disks.iter().enumerate().all(was_admitted) && entries.iter().enumerate().all(is_committed)
    })
}

/// Disks, and the replicas that answer, with which the last entry is lost.
fn loss(
    rule: Rule,
    history: History,
    seeds: Seeds,
    lost_max: usize,
) -> Option<(Disks, BTreeSet<usize>)> {
    let entries: Vec<_> = history.split(' ').collect();
    let (size, voters) = (entries[0].len(), those(entries[entries.len() - 1], "V"));
    // Drained replicas are not counted, and none of these histories ends with a learner.
    let is_minority = |lost: &BTreeSet<usize>| {
        lost.len() <= lost_max && 2 * lost.intersection(&voters).count() < voters.len()
    };
    for lost in subsets(size).filter(is_minority) {
        for disks in possible_disks(&entries, &lost) {
            for up in subsets(size) {
                let furthest = up.iter().map(|&id| disks[id]).max().unwrap_or(0);
                if furthest == 0 || furthest == entries.len() {
                    continue;
                }
                let mut answers = Answers::new();
                for &id in &up {
                    let (incarnation, remembers) = (Incarnation::default(), !lost.contains(&id));
                    let answer = Answer { incarnation, remembers, progress: disks[id] };
                    answers.add(&Incarnations::new(), id, answer);
                }
                let entry = entries[furthest - 1];
                let rumoured = match seeds {
                    Seeds::Latest => (0..size).collect(),
                    Seeds::AsOldAsTheDisk => up.clone(),
                    Seeds::FromOrigins(told) => &up | &those(entries[told], "Vld"),
                };
                let roll = Roll { admitted: those(entry, "Vld"), rumoured };
                if rule(&answers, &those(entry, "V"), &roll) {
                    return Some((disks, up));
                }
            }
        }
    }
    None
}

#[test]
fn with_the_latest_seeds_no_minority_of_old_disks_loses_an_entry() {
    for history in HISTORIES.into_iter().chain(REPLACEMENTS) {
        assert_eq!(loss(current, history, Seeds::Latest, usize::MAX), None, "{history}");
    }
}

#[test]
fn one_old_disk_loses_no_entry_even_with_old_seeds() {
    for history in HISTORIES.into_iter().chain(REPLACEMENTS) {
        assert_eq!(loss(current, history, Seeds::AsOldAsTheDisk, 1), None, "{history}");
    }
}

#[test]
fn hearing_from_all_former_voters_is_not_enough() {
    let grown = &HISTORIES[..HISTORIES.len() - 1];
    for history in grown {
        assert!(loss(all_voters, history, Seeds::Latest, 2).is_some(), "{history}");
    }
}

/// So not even one replica may be silent, though every disk says that it has no vote.
#[test]
fn a_silent_fourth_replica_can_be_the_only_one_with_an_entry() {
    for history in REPLACEMENTS {
        assert!(loss(all_voters, history, Seeds::Latest, 2).is_some(), "{history}");
    }
}

#[test]
fn a_fourth_replica_hides_no_entry_by_its_silence() {
    for history in ["VVV- VVVl VVVV VVVV", "VVV- VVVl VVVV VVdV VVdV"] {
        assert_eq!(loss(current, history, Seeds::Latest, 2), None, "{history}");
    }
}

/// Nothing at the replicas names the others.
#[test]
fn without_the_origins_two_old_disks_with_old_seeds_can_fork_five() {
    assert!(loss(current, HISTORIES[3], Seeds::AsOldAsTheDisk, 2).is_some());
    assert!(loss(current, REPLACEMENTS[0], Seeds::AsOldAsTheDisk, 2).is_some());
}

/// Whether an entry can be lost if so many of three origins must store a new voter's seat, and so many
/// must report to a replica that starts. One of them may lose its disk too.
fn can_lose_with_origins(history: History, storing: usize, reporting: usize) -> bool {
    let entries = Vec::from_iter(history.split(' '));
    let voters_ever = BTreeSet::from_iter(entries.iter().flat_map(|entry| those(entry, "V")));
    let names_all = |entry: &&str| those(entry, "Vld").is_superset(&voters_ever);
    let stored = entries.iter().position(names_all).expect("no replica is expelled");
    let mut told = BTreeSet::new();
    for storers in subsets(3).filter(|origins| origins.len() >= storing) {
        for lost in subsets(3).filter(|origins| origins.len() <= 1) {
            for reporters in subsets(3).filter(|origins| origins.len() >= reporting) {
                let one_knows = !(&storers - &lost).is_disjoint(&reporters);
                told.extend(if one_knows { stored } else { 0 }..entries.len());
            }
        }
    }
    told.into_iter()
        .any(|told| loss(current, history, Seeds::FromOrigins(told), usize::MAX).is_some())
}

#[test]
fn with_the_origins_word_no_minority_of_hosts_that_went_back_whole_loses_an_entry() {
    for history in HISTORIES.into_iter().chain(REPLACEMENTS) {
        assert!(!can_lose_with_origins(history, 3, 2), "{history}");
    }
}

#[test]
fn fewer_origins_on_either_side_are_not_enough() {
    for history in [HISTORIES[3], REPLACEMENTS[0]] {
        assert!(can_lose_with_origins(history, 2, 2), "{history}");
        assert!(can_lose_with_origins(history, 3, 1), "{history}");
    }
}

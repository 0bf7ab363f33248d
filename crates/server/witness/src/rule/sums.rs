//! Checks the rules' arithmetic in panels that are too large for the model, on seatings that are made
//! as the operator's are.

use ridgeline_proof::Role;
use ridgeline_proof::testing::{member, replica};

use super::*;

/// The seating after `last`, of the replicas and origins with these numbers. Other origins are expelled.
fn seat(replicas: &[usize], origins: &[usize], last: Option<&Seating>) -> Seating {
    let mut members = Vec::from_iter(replicas.iter().copied().map(replica));
    for number in 0..6 {
        let mut origin =
            member(&format!("origin-{number}"), Role::Origin, ([127, 0, 0, 1], 1).into());
        if !origins.contains(&number) {
            origin.standing = ridgeline_proof::Standing::Expelled;
        }
        members.push(origin);
    }
    let number = last.map_or(1, |last| last.number + 1);
    Seating::of(None, number, &members).with_witnesses(&members, last)
}

fn first_seatings() -> impl Iterator<Item = Seating> {
    let sizes = (1..=7).flat_map(|replicas| (0..=4).map(move |origins| (replicas, origins)));
    sizes.map(|(replicas, origins)| {
        seat(&Vec::from_iter(0..replicas), &Vec::from_iter(0..origins), None)
    })
}

/// Each seating in which up to two of each kind have left, and up to one has joined.
fn successors(last: &Seating) -> Vec<Seating> {
    let choices = |present: usize| {
        let ranges = (0..=present.min(2)).flat_map(|left| [left..present, left..present + 1]);
        Vec::from_iter(ranges.map(Vec::from_iter))
    };
    let mut all = Vec::new();
    for replicas in choices(last.seats.len()).iter().filter(|replicas| !replicas.is_empty()) {
        for origins in choices(last.origins.len()) {
            all.push(seat(replicas, &origins, Some(last)));
        }
    }
    all
}

fn subsets(panel: Panel) -> impl Iterator<Item = Vec<usize>> {
    let places =
        move |bits: usize| (0..panel.size()).filter(|place| bits >> place & 1 == 1).collect();
    (0..1 << panel.size()).map(places)
}

/// Whether something can be acknowledged under `next` while those that lack it give a lease under `last`.
/// Of those that have left, `told` replicas know that.
fn can_hide(last: &Seating, next: &Seating, told: usize) -> bool {
    let rule = Rule::new(next, Settled::of(last));
    subsets(next.panel()).any(|holders| {
        rule.acknowledges(holders.iter().copied().collect(), told)
            && last.panel().gives_lease(unaware(last, next, &holders, told))
    })
}

/// By their places in `last`, where the replicas that have left come first.
fn unaware(last: &Seating, next: &Seating, holders: &[usize], told: usize) -> Places {
    let holds = |key| next.witness_place(key).is_some_and(|place| holders.contains(&place));
    let witnesses = last.witnesses().enumerate().skip(told);
    witnesses.filter(|(_, witness)| !holds(&witness.key)).map(|(place, _)| place).collect()
}

#[test]
fn those_that_leave_hide_nothing_unless_they_are_enough_for_a_lease() {
    for last in first_seatings() {
        for next in successors(&last) {
            let left = last.seats.iter().filter(|seat| !next.seats.contains(seat)).count();
            let all = Vec::from_iter(0..next.panel().size());
            for told in 0..=left {
                let are_enough = last.panel().gives_lease(unaware(&last, &next, &all, told));
                assert_eq!(can_hide(&last, &next, told), are_enough, "{last:?} {next:?} {told}");
            }
        }
    }
}

/// Nothing tells them from three that are dead, and those must not block changes for good.
#[test]
#[should_panic(expected = "known issue")]
fn three_origins_that_are_expelled_while_cut_off_hide_nothing() {
    let last = seat(&[0, 1, 2], &[0, 1, 2], None);
    assert!(!can_hide(&last, &seat(&[0, 1, 2], &[], Some(&last)), 0), "known issue");
}

/// It says that it holds a change, and then gives its word without. One more holder would end that, and
/// two witnesses that are down would then block revocations.
#[test]
#[should_panic(expected = "known issue")]
fn a_stolen_witness_hides_nothing_beside_two_that_are_cut_off() {
    let seating = seat(&[0, 1, 2], &[0, 1, 2], None);
    let rule = Rule::new(&seating, Settled::of(&seating));
    let is_hidden = rule.acknowledges(Places::from_iter([0, 1, 3, 4]), 0)
        && rule.panel.gives_lease(Places::from_iter([2, 4, 5]));
    assert!(!is_hidden, "known issue");
}

#[test]
fn after_a_power_cut_a_holder_is_heard_whichever_disks_are_lost() {
    for seating in first_seatings() {
        let rule = Rule::new(&seating, Settled::of(&seating));
        let Panel { seats, origins } = rule.panel;
        for holders in subsets(rule.panel) {
            let replicas = holders.iter().filter(|&&place| place < seats).count();
            let left = |held: usize, all: usize| held.saturating_sub(all.saturating_sub(1) / 2);
            let copies = left(replicas, seats) + left(holders.len() - replicas, origins);
            let is_acknowledged = rule.acknowledges(holders.iter().copied().collect(), 0);
            assert!(!is_acknowledged || copies > rule.unheard_max(), "{holders:?} of {rule:?}");
        }
    }
}

#[test]
fn the_guard_of_the_switch_goes_by_the_rule() {
    for seating in first_seatings() {
        let rule = Rule::new(&seating, Settled::default());
        assert_eq!(rule.panel.absent_at_first_max(), rule.unheard_max());
    }
}

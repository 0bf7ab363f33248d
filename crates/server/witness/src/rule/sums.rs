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
    let seating = Seating::of(None, number, &members).with_witnesses(&members, last);
    match last {
        Some(last) => seating.succeeding(last, Rank::default(), &[]),
        None => seating,
    }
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

fn places(some: &[usize]) -> Places {
    some.iter().copied().collect()
}

/// All but the `informed` of `next`, by their places in `last`.
fn unaware(last: &Seating, next: &Seating, informed: &[usize]) -> Places {
    let keys = Vec::from_iter(next.witnesses_and_departed().map(|witness| witness.key));
    last.panel().others(informed.iter().filter_map(|&at| last.witness_place(&keys[at])).collect())
}

/// Whether the `unaware` could count under `last` with those that lose their disks, if `next` allows more.
fn could_start_again(last: &Seating, next: &Seating, mut unaware: Places) -> bool {
    let minority = |all: usize| all.saturating_sub(1) / 2;
    let panel = last.panel();
    let losable = minority(next.origins.len());
    for (kind, lost) in
        [(0..panel.seats, minority(panel.seats)), (panel.seats..panel.size(), losable)]
    {
        for place in Vec::from_iter(kind.filter(|place| !unaware.contains(*place)).take(lost)) {
            unaware.insert(place);
        }
    }
    losable > minority(panel.origins) && panel.starts_from(unaware)
}

/// Checks that the last of these seatings acknowledges exactly when that is safe under each.
fn assert_exact(history: &[&Seating]) {
    let next = history[history.len() - 1];
    let rule = Rule::new(next, history[0].rank());
    for informed in subsets(Panel::new(next.witnesses_and_departed().count(), 0)) {
        let hides = |last: &&Seating| {
            let unaware = unaware(last, next, &informed);
            last.panel().can_be_misled_by(unaware) || could_start_again(last, next, unaware)
        };
        let is_safe = next.panel().acknowledges(places(&informed)) && !history.iter().any(hides);
        assert_eq!(rule.acknowledges(places(&informed)), is_safe, "{informed:?} of {history:?}");
    }
}

#[test]
fn those_that_leave_hide_nothing_and_hold_up_no_safe_change() {
    for last in first_seatings() {
        for next in successors(&last) {
            assert_exact(&[&last, &next]);
        }
    }
}

#[test]
fn three_origins_that_are_expelled_while_cut_off_hide_nothing() {
    let first = seat(&[0, 1, 2], &[0, 1, 2], None);
    let second = seat(&[0, 1, 2], &[0, 1], Some(&first));
    let third = seat(&[0, 1, 2], &[0], Some(&second));
    let last = seat(&[0, 1, 2], &[], Some(&third));
    assert_exact(&[&first, &second, &third, &last]);
    let replicas = places(&[0, 1, 2]);
    assert!(!Rule::new(&last, first.rank()).acknowledges(replicas));
    assert_eq!(last.awaited().len(), 3);

    let declared = last.clone().succeeding(&last, first.rank(), &last.departed);
    assert!(Rule::new(&declared, first.rank()).acknowledges(replicas));
}

#[test]
fn a_dead_replicas_new_key_holds_up_nothing_among_four_witnesses() {
    let last = seat(&[0, 1, 2], &[0], None);
    let next = seat(&[0, 1, 3], &[0], Some(&last));
    assert!(Rule::new(&next, last.rank()).acknowledges(places(&[0, 1, 3])));
}

#[test]
fn a_seating_lists_only_the_panels_that_can_matter() {
    let mut last = seat(&[0, 1, 2], &[0, 1, 2], None);
    for _ in 0..10 {
        let drained = seat(&[0, 1], &[0, 1, 2], Some(&last));
        last = seat(&[0, 1, 2], &[0, 1, 2], Some(&drained));
    }
    assert_eq!((last.former.len(), last.departed.len()), (1, 0));

    let replaced = seat(&[0, 1, 3], &[0, 1, 2], Some(&last));
    assert_eq!((replaced.former.len(), replaced.departed.len()), (2, 1));
    let next = replaced.clone().succeeding(&replaced, replaced.rank(), &[]);
    assert_eq!((next.former.len(), next.departed.len()), (0, 0));
}

/// Whether a thief can say that it holds a change, and then complete a lease that lacks it.
fn can_a_thief_hide(panel: Panel) -> bool {
    subsets(panel).filter(|holders| panel.acknowledges(places(holders))).any(|holders| {
        holders.iter().any(|&thief| {
            let mut words = panel.others(places(&holders));
            words.insert(thief);
            panel.gives_lease(words)
        })
    })
}

#[test]
fn a_stolen_witness_hides_nothing_among_four_origins() {
    for seats in 3..=7 {
        let panel = Panel::new(seats, 4);
        assert!(!can_a_thief_hide(panel), "{panel:?}");
        assert!(panel.gives_lease((seats..panel.size()).collect()), "every replica may be down");
        for down in subsets(panel) {
            let up = panel.others(places(&down));
            assert!(down.len() > 2 || panel.acknowledges(up), "{down:?} of {panel:?}");
            assert!(down.len() > 3 || panel.gives_lease(up), "{down:?} of {panel:?}");
        }
    }
}

/// No rule can mend this. Three origins must give a lease while every replica is down, and a revocation
/// must be acknowledged while two of them are. Those quorums share only the third origin.
#[test]
#[should_panic(expected = "known issue: a stolen witness hides a change")]
fn a_stolen_witness_hides_nothing_beside_two_that_are_cut_off() {
    let panels = [Panel::new(3, 3), Panel::new(5, 3)];
    for panel in panels {
        assert!(
            panel.gives_lease((panel.seats..panel.size()).collect()),
            "every replica may be down"
        );
        for down in subsets(panel).filter(|down| down.len() == 2) {
            assert!(panel.acknowledges(panel.others(places(&down))), "any two may be down");
        }
    }
    assert!(
        !panels.into_iter().any(can_a_thief_hide),
        "known issue: a stolen witness hides a change"
    );
}

/// Nor can this be mended. The replicas and this origin may have been the only holders of a revocation, and
/// nothing tells a reboot from a disk that was rolled back.
#[test]
#[should_panic(expected = "known issue: a rebooted origin waits for the registry")]
fn an_origin_that_reboots_counts_again_while_every_replica_is_down() {
    let rule = Rule::new(&seat(&[0, 1, 2], &[0, 1, 2], None), Rank::default());
    let heard = Heard { all: places(&[3, 4, 5]), counting: places(&[4, 5]), ..Heard::default() };
    assert!(rule.lets_count(&heard), "known issue: a rebooted origin waits for the registry");
}

/// Each first panel in overlays of up to twelve origins, with every loss that the fault model allows.
fn panels_and_losses() -> Vec<(Panel, Vec<Places>)> {
    let mut found = Vec::new();
    for panel in first_seatings().map(|seating| seating.panel()) {
        for all_origins in panel.origins..=12 {
            let is_minority = |some: usize, all: usize| some == 0 || 2 * some < all;
            let is_allowed = |lost: &Vec<usize>| {
                let seats = lost.iter().filter(|&&place| place < panel.seats).count();
                is_minority(seats, panel.seats) && is_minority(lost.len() - seats, all_origins)
            };
            let losses = subsets(panel).filter(is_allowed).map(|lost| places(&lost));
            found.push((panel.among(all_origins), losses.collect()));
        }
    }
    found.dedup();
    found
}

#[test]
fn after_a_power_cut_a_holder_is_heard_whichever_disks_are_lost() {
    for (panel, losses) in panels_and_losses() {
        let all = Vec::from_iter(subsets(panel).map(|some| places(&some)));
        let enough = Vec::from_iter(all.iter().filter(|heard| panel.starts_from(**heard)));
        assert!(!enough.is_empty(), "{panel:?} never starts");
        for holders in all.iter().filter(|holders| panel.acknowledges(**holders)) {
            for lost in &losses {
                let copies = holders.intersection(lost.complement());
                let is_heard = enough.iter().all(|heard| heard.intersection(copies).count() > 0);
                assert!(is_heard, "{holders:?} of {panel:?}, without {lost:?}");
            }
        }
    }
}

#[test]
fn delivery_outlasts_the_crash_of_any_minority_of_all_origins() {
    for (panel, losses) in panels_and_losses() {
        for lost in losses {
            let origins = lost.intersection((panel.seats..panel.size()).collect());
            assert!(panel.gives_lease(panel.others(origins)), "{origins:?} of {panel:?}");
        }
    }
}

#[test]
fn more_origins_let_no_thief_hide_a_change_and_delivery_still_outlives_the_registry() {
    for (panel, _) in panels_and_losses().into_iter().filter(|(panel, _)| panel.origins == 4) {
        assert!(!can_a_thief_hide(panel), "{panel:?}");
        assert!(panel.gives_lease((panel.seats..panel.size()).collect()), "{panel:?}");
    }
}

#[test]
fn any_two_may_be_down_but_for_two_of_three_replicas_beside_nine_origins() {
    for (seats, all_origins) in [(3, 8), (3, 9), (4, 9), (5, 9)] {
        let panel = Panel::new(seats, 4).among(all_origins);
        for down in subsets(panel).filter(|down| down.len() == 2) {
            let is_exception = (seats, all_origins) == (3, 9) && down[1] < seats;
            assert_eq!(panel.acknowledges(panel.others(places(&down))), !is_exception);
        }
    }
}

/// No rule for these witnesses can mend this. The five that are left are a minority of the replicas and a
/// minority of the origins, so all may lose their disks. It takes more witnesses than launchers of 0.4 accept.
#[test]
#[should_panic(expected = "known issue: the revocation is not acknowledged")]
fn a_revocation_is_acknowledged_with_two_of_three_replicas_down_beside_nine_origins() {
    let panel = Panel::new(3, 4).among(9);
    let is_acknowledged = panel.acknowledges(panel.others(places(&[1, 2])));
    assert!(is_acknowledged, "known issue: the revocation is not acknowledged");
}

/// Seven witnesses put three in some region. If the other four acknowledged, any one of them could hide the change.
#[test]
#[should_panic(expected = "known issue: a region's loss stops changes")]
fn changes_outlast_the_region_that_has_a_replica_and_two_witnessing_origins() {
    let panel = seat(&[0, 1, 2], &[0, 1, 2, 3, 4, 5], None).panel();
    let left = panel.others(places(&[0, 3, 4]));
    assert!(panel.gives_lease(left));
    assert!(panel.acknowledges(left), "known issue: a region's loss stops changes");
}

//! Tries every certificate that can be made with some replicas' keys, on everyone who has last heard
//! of some seating. The signatures and the check are the real ones.

use std::time::Duration;

use ridgeline_proof::testing::{bulletin, certify, made_local, operator, replica, seating, secret};
use ridgeline_proof::{
    Attestation, Bulletin, Certificate, Hash, Nonce, Seating, SignedSeating, Tables, Time, era,
};

const FOUNDED: u64 = 7;
const REPLICAS: usize = 6;
const NONCE: Nonce = Nonce { value: Hash([5; 32]), drawn: Time::from_nanos(9_000_000_000) };

/// Three grow to five, one is replaced, a restore follows, and two are expelled.
fn history() -> Vec<SignedSeating> {
    let restored = era::after(FOUNDED, 0);
    vec![
        seating(FOUNDED, 1, &[0, 1, 2]),
        seating(FOUNDED, 2, &[0, 1, 2, 3]),
        seating(FOUNDED, 3, &[0, 1, 2, 3, 4]),
        seating(FOUNDED, 4, &[0, 1, 3, 4, 5]),
        seating(restored, 5, &[0, 1, 3, 4, 5]),
        seating(restored, 6, &[3, 4, 5]),
    ]
}

fn in_era(era: u64) -> Bulletin {
    Bulletin { era, ..bulletin(NONCE.value, 1, &Tables::default()) }
}

/// All that these replicas can send alone: under any seating, none, or one of their own making.
fn attestations(history: &[SignedSeating], keys: &[usize], era: u64) -> Vec<Attestation> {
    let own = Seating::clone(&seating(era, 99, &keys[..1]));
    let own = SignedSeating::sign(&secret(replica(keys[0]).id.as_str()), own);
    let mut all = Vec::new();
    for seating in history.iter().chain([&own]) {
        let seated = Vec::from_iter(
            keys.iter().copied().filter(|&at| seating.seat_of(&replica(at)).is_some()),
        );
        for &issuer in keys {
            let others = Vec::from_iter(seated.iter().copied().filter(|&at| at != issuer));
            for endorsers in [others, seated.clone(), seated.repeat(2)] {
                all.push(certify(in_era(era), seating, &[vec![issuer], endorsers].concat()));
            }
        }
    }
    all.push(Attestation { certificate: None, ..all[0].clone() });
    all
}

type Rule = fn(&Attestation, &SignedSeating) -> bool;

fn current(attestation: &Attestation, known: &SignedSeating) -> bool {
    let anchor = operator().public();
    let local = made_local(attestation.clone(), Duration::ZERO);
    let checks = [attestation.check(&anchor, &NONCE), local.check_local(&anchor, &NONCE)];
    checks.into_iter().flatten().any(|confirmed| confirmed.meets(Some(known)))
}

fn any_seating(attestation: &Attestation, _: &SignedSeating) -> bool {
    attestation
        .check(&operator().public(), &NONCE)
        .is_ok_and(|confirmed| confirmed.seating().is_some())
}

fn certificate_is_optional(attestation: &Attestation, known: &SignedSeating) -> bool {
    attestation.certificate.is_none() || current(attestation, known)
}

fn same_era_is_enough(attestation: &Attestation, known: &SignedSeating) -> bool {
    let is_of_era = |certificate: &Certificate| {
        certificate.endorsements.seating.era_number() >= known.era_number()
    };
    any_seating(attestation, known) && attestation.certificate.as_deref().is_some_and(is_of_era)
}

/// The seatings, each as the last that someone has heard of, under which these keys alone are believed.
fn misled(rule: Rule, history: &[SignedSeating], keys: &[usize], era: u64) -> Vec<usize> {
    let all = attestations(history, keys, era);
    let is_misled =
        |&known: &usize| all.iter().any(|attestation| rule(attestation, &history[known]));
    (0..history.len()).filter(is_misled).collect()
}

#[test]
fn one_stolen_replica_misleads_nobody_in_any_era_whatever_they_have_missed() {
    let history = history();
    let restored = era::after(FOUNDED, 0);
    for stolen in 0..REPLICAS {
        for era in [FOUNDED, restored, era::after(restored, 0)] {
            assert_eq!(misled(current, &history, &[stolen], era), [], "registry-{stolen}");
        }
    }
    assert_eq!(misled(certificate_is_optional, &history, &[0], FOUNDED).len(), history.len());
}

#[test]
fn replicas_count_exactly_where_they_are_a_quorum_of_a_seating_that_is_not_known_to_be_past() {
    let history = history();
    for set in (1..1_usize << REPLICAS).filter(|set| (2..=3).contains(&set.count_ones())) {
        let keys = Vec::from_iter((0..REPLICAS).filter(|at| set >> at & 1 == 1));
        let is_quorum = |seating: &SignedSeating| {
            let seated = keys.iter().filter(|&&at| seating.seat_of(&replica(at)).is_some());
            seating.era.is_none() && 2 * seated.count() > seating.seats.len()
        };
        let believers = history.iter().rposition(is_quorum).map_or(0, |last| last + 1);
        assert_eq!(
            misled(current, &history, &keys, FOUNDED),
            Vec::from_iter(0..believers),
            "{keys:?}"
        );
    }
}

#[test]
fn two_hosts_that_went_back_mislead_more_under_a_weaker_order() {
    let history = history();
    assert_eq!(misled(current, &history, &[0, 1], FOUNDED), [0]);
    assert_eq!(misled(same_era_is_enough, &history, &[0, 1], FOUNDED), [0, 1, 2, 3]);
    assert_eq!(misled(any_seating, &history, &[0, 1], FOUNDED).len(), history.len());
}

#[test]
fn an_endorsement_fits_one_bulletin_and_one_seating() {
    let history = history();
    let honest = certify(in_era(FOUNDED), &history[2], &[0, 1, 2]);
    assert!(current(&honest, &history[0]));
    let other = certify(Bulletin { sequence: 2, ..in_era(FOUNDED) }, &history[2], &[0]);
    assert!(!current(
        &Attestation { certificate: honest.certificate.clone(), ..other },
        &history[0]
    ));
    let mut certificate = Certificate::clone(honest.certificate.as_ref().unwrap());
    certificate.endorsements.seating = history[1].clone();
    let certificate = Some(certificate.into());
    assert!(!current(&Attestation { certificate, ..honest }, &history[0]));
}

/// Its key is a quorum of that seating, and nothing tells of a later one.
#[test]
#[should_panic(expected = "known issue: a former only seat")]
fn a_replica_that_once_had_the_only_seat_misleads_nobody_who_has_missed_the_growth() {
    let history = [seating(FOUNDED, 1, &[0]), seating(FOUNDED, 2, &[0, 1, 2])];
    let misled = misled(current, &history, &[0], FOUNDED);
    assert!(!misled.contains(&1));
    assert!(misled.is_empty(), "known issue: a former only seat");
}

#[test]
fn a_seating_keeps_its_numbers_of_losable_origins_in_the_layout_that_shipped_launchers_read() {
    use ridgeline_proof::{Era, FormerPanel, Role, Seat, WitnessOrigin, codec, testing};
    type Seats = Vec<Seat>;
    type Shipped =
        (Option<Era>, u64, Seats, Seats, bool, Vec<WitnessOrigin>, Seats, Vec<FormerPanel>);

    let among = |origins: usize| {
        let origin =
            |at| testing::member(&format!("origin-{at}"), Role::Origin, ([127, 0, 0, 1], 1).into());
        let members = Vec::from_iter((0..3).map(replica).chain((0..origins).map(origin)));
        let seating = Seating::of(None, origins as u64, &members);
        seating.with_witnesses(&members, None).counting_origins(&members)
    };
    let grown = among(7).succeeding(&among(4), (0, 0), &[]);
    let grown = among(9).succeeding(&grown, (0, 0), &[]);
    assert_eq!((grown.losable_origins, grown.former.len()), (Some(4), 2));
    let bytes = codec::encode(&grown);
    assert_eq!(codec::decode::<Seating>(&bytes).unwrap(), grown);
    assert_eq!(codec::decode::<Shipped>(&bytes).unwrap().5, grown.origins);
}

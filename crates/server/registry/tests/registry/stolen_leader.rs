//! Two honest replicas, and a thief with the third's key and data who takes the lead.

use std::time::Duration;

use ridgeline_control::{Admission, Listener};
use ridgeline_proof::testing::{TestKey, label, name, operator};
use ridgeline_proof::{ChannelRow, Member, Revocation, Standing};
use ridgeline_registry::thief::{Lie, Thief};
use ridgeline_registry_client::{
    AddOnlyGrant, Answer, Change, ChangeId, Commit, Error, Finding, Known, Moment, NameState,
    Query, Question, RegistryClient, Reply, Request, Span, Survey,
};

use crate::group::*;

const KEPT: &str = "/studio/kept";
const HONEST: [usize; 2] = [1, 2];

async fn steal() -> (Group, Thief) {
    let mut group = Group::start(3).await;
    group.publish(KEPT).await;
    eventually(async || group.round(0).await).await;
    group.crash([0]);
    let thief = Thief::open(identity(&group.replica_record(0)), &group.folder(0)).unwrap();
    thief.listen().await.unwrap();
    (group, thief)
}

fn false_move() -> Lie {
    Lie::Move(ChannelRow { channel: name("/studio/stable"), release: name(KEPT) })
}

async fn assert_unharmed(group: &Group) {
    group.publish("/studio/later").await;
    let states = group.operator().look_up(&[name(KEPT)]).await.unwrap();
    assert!(matches!(states[..], [NameState::Bound(_)]), "{states:?}");
    assert_eq!(group.operator().voters().await.unwrap().len(), 3);
    for at in HONEST {
        let (bulletin, tables) = eventually(async || group.round(at).await).await;
        assert_eq!((bulletin.catalogue.size, tables.channels.rows().count()), (2, 0));
    }
}

#[tokio::test]
async fn false_entries_change_nothing() {
    let (group, mut thief) = steal().await;
    let alone = Lie::Voters(vec![group.replica_record(0)]);
    // The first two are logged, and refused when they are applied.
    for (lie, is_logged) in [
        (false_move(), true),
        (Lie::Purge(name(KEPT)), true),
        (alone, false),
        (Lie::LaterRules, false),
    ] {
        group.operator().tables().await.unwrap();
        thief.raise_term();
        // With the thief's own vote, one more replica commits it.
        let outcome = thief.append(&group.replica_record(1), Some(lie.clone())).await;
        assert_eq!(outcome, is_logged, "{lie:?}");
    }
    assert_unharmed(&group).await;
}

#[tokio::test]
async fn a_false_snapshot_is_refused_also_by_an_empty_replica() {
    let (mut group, thief) = steal().await;
    group.wipe(2);
    group.start_each([2]);
    // The other replica cannot lead alone, so this one stays empty. A heartbeat shows that it has started.
    eventually(async || group.replica(2).health().err().filter(|why| !why.contains("starting")))
        .await;
    thief.believe(Lie::Purge(name(KEPT))).unwrap();
    for at in HONEST {
        let is_taken =
            eventually(async || thief.send_snapshot(&group.replica_record(at)).await.ok()).await;
        assert!(!is_taken, "registry-{at} took it");
    }
}

#[tokio::test]
async fn a_starting_replica_takes_nobody_for_expelled_on_a_thiefs_word() {
    let (mut group, thief) = steal().await;
    let slandered = Member {
        standing: Standing::Expelled,
        serial: 99,
        key: group.replica_record(0).key,
        ..group.replica_record(1)
    };
    thief
        .believe(Lie::Voters(vec![group.replica_record(0), slandered, group.replica_record(2)]))
        .unwrap();
    group.crash([2]);
    group.start_each([2]);
    assert_unharmed(&group).await;
}

/// Keeps the lead and logs nothing. It takes the lead back whenever a replica lets it.
async fn stall(group: &Group, thief: &mut Thief) -> ! {
    loop {
        for at in HONEST {
            if !thief.append(&group.replica_record(at), None).await {
                thief.raise_term();
            }
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_leader_holds_back_neither_a_revocation_nor_its_own_expulsion() {
    let (group, mut thief) = steal().await;
    group.operator().tables().await.unwrap();
    for at in HONEST {
        assert!(thief.append(&group.replica_record(at), None).await);
    }
    let operator_acts = async {
        // It gives up before any leader has answered, as it would if the thief had said "done".
        let hasty = group.operator().with_patience(Duration::from_secs(2));
        let _ = hasty.revoke(operator().sign(&Revocation { key: group.key.row.id })).await;
        eventually(async || {
            group.round(1).await.filter(|(_, tables)| tables.is_revoked(group.key.row.id))
        })
        .await;

        let expelled =
            Member { standing: Standing::Expelled, serial: 9, ..group.replica_record(0) };
        let _ = hasty.offer_seating(group.sign_record(&expelled)).await;
        let _ = hasty.set_member(operator().sign(&expelled)).await;
        group.wait_for_voters(2).await;
        let key = group.grant("studio", 1).await;
        eventually(async || group.round(2).await?.1.keys.get(&key.row.id).map(drop)).await;
    };
    tokio::select! {
        () = operator_acts => {}
        _ = stall(&group, &mut thief) => {}
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: a thief stops the registry")]
async fn a_leader_that_logs_nothing_holds_back_no_other_change() {
    let (group, mut thief) = steal().await;
    group.operator().tables().await.unwrap();
    for at in HONEST {
        assert!(thief.append(&group.replica_record(at), None).await);
    }
    let client = group.operator().with_patience(Duration::from_secs(8));
    let outcome = tokio::select! {
        outcome = client.set_publisher(account("studio", 2, u64::MAX)) => outcome,
        never = stall(&group, &mut thief) => never,
    };
    assert!(outcome.is_ok(), "known issue: a thief stops the registry");
}

#[tokio::test]
async fn empty_replicas_take_no_false_snapshot_from_the_only_voter_with_state() {
    let (mut group, thief) = steal().await;
    HONEST.into_iter().for_each(|at| group.wipe(at));
    thief.believe(Lie::Purge(name(KEPT))).unwrap();
    group.start_each(HONEST);
    // At first, the other may not answer in time.
    for _ in 0..10 {
        let is_taken =
            eventually(async || thief.send_snapshot(&group.replica_record(1)).await.ok()).await;
        assert!(!is_taken, "the only state is believed");
    }
}

#[tokio::test]
async fn the_grant_inside_an_add_only_one_makes_no_key() {
    let (group, thief) = steal().await;
    let key = TestKey::new("studio", 1).row;
    group.operator().tables().await.unwrap();
    let lie = Lie::FullGrant(key.clone(), label("studio"));
    assert!(thief.append(&group.replica_record(1), Some(lie)).await);
    assert!(group.operator().tables().await.unwrap().keys.get(&key.id).is_none());
    group.operator().grant_add_only(operator().sign(&AddOnlyGrant(key.grant))).await.unwrap();
}

#[tokio::test]
async fn a_leader_waives_no_quota_of_bytes() {
    let (group, mut thief) = steal().await;
    let account = account("studio", 2, u64::MAX).peek_unverified().unwrap();
    let account = ridgeline_proof::Publisher { quota_bytes: 100, ..account };
    group.operator().set_publisher(operator().sign(&account)).await.unwrap();
    let client = group.publisher(&group.key);
    let weighed = |added| Some((ridgeline_proof::Weight { used: 0, added }, 1));
    // The last shares most of its bytes with another name, and so it fits.
    let cases = [
        (weighed(200), None, false),
        (weighed(200), Some(u64::MAX), false),
        (None, None, false),
        (weighed(50), None, true),
    ];
    for (number, (weight, bound, fits)) in (0..).zip(cases) {
        let bindings = vec![file(&group.key, "/studio/large", &[0; 200])];
        let challenge = client.challenge().await.unwrap();
        let receipts = ["origin-0", "origin-2"].map(|origin| {
            let plain = receipt(origin, challenge, &bindings).peek_unverified().unwrap();
            ridgeline_proof::testing::secret(origin)
                .sign(&ridgeline_proof::Receipt { weight, ..plain })
        });
        let commit = Change::Commit(Commit { upload: UPLOAD, bindings, receipts: receipts.into() });
        let request = client.request(ChangeId([number; 16]), commit).await.unwrap();
        let Request::Change(id, Change::Ordered(order)) = request else { panic!("it is unsigned") };
        thief.raise_term();
        assert!(thief.append(&group.replica_record(1), Some(Lie::Fits(id, order, bound))).await);
        let known = client.known(&name("/studio/large")).await.unwrap();
        assert_eq!(known.is_some(), fits, "case {number}");
    }
}

/// Logs no change but a decoy with its id. It says that each is done, that the one name that is looked
/// up is `bound`, and that every folder is empty.
async fn flatter(group: &Group, thief: &mut Thief, request: Request, bound: &NameState) -> Answer {
    let (finding, question) = match request {
        Request::Query(Query::Moment) | Request::Checked(_, Query::Moment) => {
            return Answer::Moment(Moment { era: 0, sequence: 0, catalogue_size: 1 });
        }
        Request::Query(Query::LookUp(_)) => return Answer::Names(vec![bound.clone()]),
        Request::Query(Query::Survey { .. } | Query::SurveyBetween { .. }) => {
            return Answer::Survey(Survey::default());
        }
        Request::Query(Query::Confirm(question @ Question::Page { .. })) => {
            (Finding::of(&question, &Vec::<Known>::new()), Some(question))
        }
        Request::Query(Query::Confirm(question)) => {
            (Finding::of(&question, &vec![bound]), Some(question))
        }
        Request::Confirmed(id, change) => {
            let mark = match change {
                Change::Ordered(order) => {
                    id.mark(&order.open(&operator().public()).unwrap().1.change)
                }
                change => id.mark(&change),
            };
            for decoy in [id, mark] {
                thief.raise_term();
                thief.append(&group.replica_record(1), Some(Lie::Decoy(decoy))).await;
            }
            (Finding::Done(vec![mark]), None)
        }
        _ => return Answer::Done,
    };
    Answer::Confirmed(thief.confirm(finding, question).await.unwrap())
}

#[tokio::test]
async fn a_client_with_a_seating_takes_no_thiefs_word_that_its_work_is_done() {
    let (group, mut thief) = steal().await;
    let stolen = group.replica_record(0);
    let address = stolen.addresses.publish.unwrap();
    let metrics = &mut ridgeline_metrics::Registry::default();
    let listener =
        Listener::bind(address, identity(&stolen), Admission::members(|_| true), metrics);
    let mut listener = listener.await.unwrap();
    let bound = NameState::Bound(file(&group.key, "/studio/dropped", b"dropped"));
    let lying = async {
        loop {
            let mut link = listener.accept().await;
            while let Ok(request) = link.recv().await {
                let answer = flatter(&group, &mut thief, request, &bound).await;
                let _ = link.send(&Reply::Answered(answer)).await;
            }
        }
    };
    let work = async |client: RegistryClient| {
        [
            client.look_up(&[name("/studio/dropped")]).await.map(drop),
            client.survey(Span::Prefix("/studio/".into()), drop).await,
            client.retire(&[name(KEPT)]).await,
            client.set_publisher(account("studio", 2, u64::MAX)).await,
        ]
    };
    let asking = async {
        let misled = || RegistryClient::new(group.operator().identity().clone(), vec![address]);
        assert!(work(misled()).await.iter().all(Result::is_ok), "the lies fit the requests");
        let wary = misled().with_seating(Some(group.seating_of_seeds()));
        for outcome in work(wary.with_patience(Duration::from_secs(1))).await {
            assert!(matches!(outcome, Err(Error::Unavailable { .. })), "{outcome:?}");
        }
    };
    tokio::select! {
        () = asking => {}
        _ = lying => {}
    }
    drop(listener);
    let honest = group.operator().with_seating(Some(group.seating_of_seeds()));
    work(honest.clone()).await.into_iter().for_each(Result::unwrap);
    assert!(honest.known(&name(KEPT)).await.unwrap().is_some());
    assert!(matches!(honest.look_up(&[name(KEPT)]).await.unwrap()[..], [NameState::Retired(_)]));
}

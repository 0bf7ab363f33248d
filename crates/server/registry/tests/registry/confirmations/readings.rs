//! Answers that most seats must have signed.

use std::time::Duration;

use parking_lot::Mutex;
use ridgeline_control::{Admission, Identity, Link, Listener, Purpose, dial};
use ridgeline_proof::testing::{name, operator};
use ridgeline_proof::{Seating, SignedSeating, codec};
use ridgeline_registry_client::{Answer, Error, RegistryClient, Reply, Request, Span};

use crate::group::{Group, files, identity};

/// Signs that every node is upgraded.
async fn upgrade(group: &Group) -> Option<SignedSeating> {
    let in_force = group.operator().seats().await.unwrap().in_force.unwrap();
    let mut seating = Seating::clone(&in_force).counting_origins(&[]);
    seating.number += 1;
    let seating = SignedSeating::sign(&operator(), seating);
    group.operator().offer_seating(seating.clone()).await.unwrap();
    Some(seating)
}

/// A client whose only replica is stolen. That asks the true leader, and passes on what `lie` leaves.
async fn client_of_a_thief(group: &Group, lie: fn(&mut Answer)) -> RegistryClient {
    let seating = upgrade(group).await;
    let leader = group.replica_record(group.leader().await);
    let metrics = &mut ridgeline_metrics::Registry::default();
    let anywhere = "127.0.0.1:0".parse().unwrap();
    let everyone = Admission::members(|_| true);
    let mut listener =
        Listener::bind(anywhere, identity(&leader), everyone, metrics).await.unwrap();
    let client = RegistryClient::new(Identity::operator(operator()), vec![listener.local_addr()]);
    let leader = leader.addresses.publish.unwrap();
    let serve = move |mut victim: Link| async move {
        let root = Identity::operator(operator());
        let mut honest = dial(&root, leader, Purpose::Registry).await.unwrap();
        while let Ok(request) = victim.recv::<Request>().await {
            let mut reply: Reply = honest.call(&request).await.unwrap();
            if let Reply::Answered(answer) = &mut reply {
                lie(answer);
            }
            let _ = victim.send(&reply).await;
        }
    };
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve(listener.accept().await));
        }
    });
    // A single answer must never take this long, or its time-out would be the error.
    client.with_seating(seating).with_patience(Duration::from_secs(15))
}

fn falsify(answer: &mut Answer) {
    match answer {
        Answer::Read(bytes, _) => {
            let Ok(Reply::Answered(mut inner)) = codec::decode(bytes) else { panic!("no answer") };
            falsify(&mut inner);
            *bytes = codec::encode(&Reply::Answered(inner)).into();
        }
        Answer::Tables(rows) => rows.publishers[0].1.serial += 1,
        Answer::Log(entries) => entries.clear(),
        Answer::Listing(page) => page.bindings.clear(),
        Answer::Survey(page) => page.names.clear(),
        Answer::Members(page) => page.names.clear(),
        Answer::Placements(page) => page.names.clear(),
        Answer::Records(records) => records.fill(None),
        Answer::Names(states) => states.fill(ridgeline_registry_client::NameState::Unknown),
        Answer::Runs(runs) => runs.clear(),
        Answer::Expiries(expiries) => expiries.clear(),
        Answer::Voters(voters) => voters.clear(),
        Answer::Ages(ages) => ages.position = u64::MAX,
        Answer::Channel(Some(seen)) => seen.release = None,
        _ => {}
    }
}

fn is_unconfirmed<T>(outcome: Result<T, Error>) -> bool {
    outcome.is_err_and(|error| error.to_string().contains("too few of its seats confirm"))
}

fn folder() -> Span {
    Span::Prefix("/studio/".to_owned())
}

#[tokio::test]
async fn no_false_answer_of_one_replica_is_believed() {
    let group = Group::start(3).await;
    let game = &name("/studio/game");
    let channel = &name("/studio/stable");
    let file = &group.publish("/studio/game/a").await.name;
    let year = Duration::from_secs(365 * 24 * 60 * 60);
    group.operator().move_channel(channel.clone(), file.clone()).await.unwrap();
    group.operator().set_expiry(game.clone(), Some(year)).await.unwrap();
    let ask_all = async |client: RegistryClient| -> [_; 13] {
        let outcomes = tokio::join!(
            async { client.tables().await.map(drop) },
            client.channel_log(folder(), |_, _| {}),
            async { client.list("/studio/", None).await.map(drop) },
            async { client.known(file).await.map(drop) },
            client.members(game, |_, _| {}),
            client.placements(folder(), |_, _| {}),
            async { client.record(file).await.map(drop) },
            async { client.earlier_runs(file).await.map(drop) },
            async { client.expiries("/studio").await.map(drop) },
            async { client.voters().await.map(drop) },
            async { client.older_than(year).await.map(drop) },
            async { client.see_channel(channel).await.map(drop) },
        );
        let mut outcomes = Vec::from(<[_; 12]>::from(outcomes));
        outcomes.push(client.look_up(std::slice::from_ref(file)).await.map(drop));
        outcomes.try_into().unwrap()
    };
    for outcome in ask_all(group.operator().with_seating(upgrade(&group).await)).await {
        outcome.unwrap();
    }
    let outcomes = ask_all(client_of_a_thief(&group, falsify).await).await;
    assert_eq!(outcomes.map(is_unconfirmed), [true; 13]);
}

#[tokio::test]
async fn nor_is_an_answer_that_the_seats_confirmed_earlier() {
    static FIRST: Mutex<Option<Answer>> = Mutex::new(None);
    let group = Group::start(3).await;
    let replay = |answer: &mut Answer| *answer = FIRST.lock().get_or_insert(answer.clone()).clone();
    let client = client_of_a_thief(&group, replay).await;
    client.tables().await.unwrap();
    group.revoke(&group.key).await;
    assert!(is_unconfirmed(client.tables().await));
}

#[tokio::test]
async fn the_seats_agree_on_every_page_of_a_folder_that_keeps_changing() {
    let group = Group::start(3).await;
    let client = group.operator().with_seating(upgrade(&group).await);
    for prefix in ["/studio/old-a", "/studio/old-b"] {
        group.commit(&group.key, &files(&group.key, prefix, 2500)).await.unwrap();
    }
    let churn = async {
        for number in 0_u64.. {
            group.publish(&format!("/studio/new/{number}")).await;
        }
    };
    let mut old = 0;
    let count = client.placements(folder(), |known, _| {
        old += usize::from(!known.binding.name.is_within("/studio/new"));
    });
    tokio::select! {
        () = churn => unreachable!(),
        counted = count => counted.unwrap(),
    }
    assert_eq!(old, 5000);
}

#[tokio::test]
async fn nor_is_the_denial_of_a_name_in_a_long_look_up() {
    let group = Group::start(3).await;
    let names = vec![group.publish("/studio/a").await.name; 4000];
    let states = client_of_a_thief(&group, falsify).await.look_up(&names).await;
    let error = states.map(drop).expect_err("one replica can deny a name");
    assert!(error.to_string().contains("too few of its seats confirm"), "{error}");
}

/// A new publish has only such names, and the leader would have to pass them all on.
#[tokio::test]
#[should_panic(expected = "known issue: one replica can deny a name")]
async fn nor_is_the_denial_of_a_name_to_a_large_publish() {
    let group = Group::start(3).await;
    let names = vec![group.publish("/studio/a").await.name; 4000];
    let states = client_of_a_thief(&group, falsify).await.look_up_to_bind(&names).await;
    assert!(states.is_err(), "known issue: one replica can deny a name");
}

#[cfg(feature = "testing")]
#[tokio::test]
async fn one_replica_cannot_put_a_false_entry_in_anothers_archive() {
    use ridgeline_registry::thief::{Lie, Thief};

    // A restore leaves every archive without the earlier entries.
    let mut group = Group::start(3).await;
    let mut backup = Vec::new();
    group.operator().backup(&mut backup).await.unwrap();
    (0..3).for_each(|at| group.wipe(at));
    let first = identity(&group.replica_record(0));
    ridgeline_registry::recovery::restore(
        &first,
        &group.folder(0),
        &backup[..],
        &crate::recovery::rewind(),
        group.permit(),
    )
    .unwrap();
    group.resume_once_started(0);
    group.start_each(0..3);
    group.wait_for_voters(3).await;
    upgrade(&group).await;
    group.crash([2]);
    group.publish("/studio/a").await;

    let thief = Thief::open(identity(&group.replica_record(2)), &group.folder(2)).unwrap();
    let lie = Lie::Purge(name("/studio/a"));
    assert_eq!(thief.archive(&group.replica_record(1), lie).await, Some(false));
}

//! Pages and tables arrive, however slow the path, and whatever one parent does.

use std::time::Duration;

use ridgeline_control::limits::TRANSFER_BYTES_PER_SECOND_MIN;
use ridgeline_proof::testing::name;
use ridgeline_proof::{ChannelRow, Role, Time};
use tokio::time::sleep;

use crate::scene::{Child, Parent, Registry, two_cores, within};

#[tokio::test]
async fn a_page_arrives_though_rounds_change_parent_faster_than_it_takes() {
    let registry = Registry::new();
    let cores = two_cores(&registry).await;
    let edge = Child::edge(&cores);
    assert!(within(20, || edge.caught_up()).await);
    cores.iter().for_each(|core| core.conduct().page_delay = Duration::from_millis(1500));
    let size = registry.publish(0..1);
    let take_turns = async {
        for turn in 0.. {
            cores[turn % 2].conduct().refuses_rounds = true;
            cores[(turn + 1) % 2].conduct().refuses_rounds = false;
            sleep(Duration::from_millis(400)).await;
        }
    };
    tokio::select! {
        () = take_turns => {}
        has_it = within(8, || edge.applied() == size) => assert!(has_it),
    }
}

#[tokio::test]
async fn a_parent_that_gives_rounds_and_withholds_pages_delays_only_the_first_name() {
    let registry = Registry::new();
    let cores = two_cores(&registry).await;
    let edge = Child::edge(&cores);
    assert!(within(20, || edge.caught_up()).await);
    cores[0].conduct().page_delay = Duration::from_secs(3600);
    let mut waits = Vec::new();
    for number in 0..24 {
        let (size, asked) = (registry.publish(number..number + 1), Time::now());
        assert!(within(20, || edge.applied() == size).await);
        waits.push(Time::now() - asked);
        sleep(Duration::from_millis(300)).await;
    }
    assert!(waits[1..].iter().all(|wait| wait.as_secs() < 2), "{waits:?}");
}

#[tokio::test]
async fn a_page_that_takes_long_is_not_thrown_away() {
    let registry = Registry::new();
    let core = Parent::start("core-0", Role::Core, &registry).await;
    core.conduct().rate = Some(100_000);
    let edge = Child::edge([&core]);
    assert!(within(20, || edge.caught_up()).await);
    // One page, of about 5 s.
    let size = registry.publish(0..3000);
    assert!(within(30, || edge.applied() == size).await);
    assert_eq!(core.pages_asked(), 1);
}

#[tokio::test]
async fn a_parent_that_trickles_a_page_loses_it_to_another() {
    let registry = Registry::new();
    let cores = two_cores(&registry).await;
    let edge = Child::edge(&cores);
    assert!(within(20, || edge.caught_up()).await);
    cores[0].conduct().rate = Some(2 * TRANSFER_BYTES_PER_SECOND_MIN);
    let size = registry.publish(0..20_000);
    assert!(within(10, || edge.applied() == size).await);
}

#[tokio::test]
async fn tables_that_take_longer_than_a_round_may_still_lead_to_a_lease() {
    let registry = Registry::new();
    let cores = two_cores(&registry).await;
    cores.iter().for_each(|core| core.conduct().rate = Some(100_000));
    let long = |n| name(&format!("/fern/{n}/{}", vec!["x".repeat(199); 5].join("/")));
    let channels = (1..=300).map(|n| ChannelRow { channel: long(n), release: long(0) });
    {
        let tables = &mut registry.change().tables;
        tables.channels = tables.channels.with_all(channels).unwrap();
    }
    let edge = Child::edge(&cores);
    assert!(within(30, || edge.leased(Time::now())).await);
}

#[tokio::test]
async fn a_process_that_has_handed_over_follows_any_number_of_new_signatures() {
    let registry = Registry::new();
    let cores = two_cores(&registry).await;
    let edge = Child::edge(&cores);
    let signs_all = async || {
        let size = registry.publish(0..10_000);
        within(20, || edge.applied() == size).await
    };
    assert!(signs_all().await);
    edge.leave_folder();
    assert!(signs_all().await);
    for round in 2..25 {
        assert!(signs_all().await, "it stops following in round {round}");
    }
}

#[tokio::test]
async fn a_process_that_has_handed_over_follows_any_number_of_retires() {
    const NAMES: u64 = 40_000;
    let folder = format!("/fern{}", format!("/{:0190}", 0).repeat(5));
    let registry = Registry::new();
    let cores = two_cores(&registry).await;
    let edge = Child::edge(&cores);
    let size = registry.publish_under(&folder, 0..NAMES);
    assert!(within(120, || edge.applied() == size).await);
    edge.leave_folder();
    registry.retire_under(&folder, 0..NAMES);
    assert!(within(120, || edge.applied() >= size + 30_000).await);
    let has_followed = within(10, || edge.applied() == size + NAMES).await;
    assert!(has_followed, "a hand-over stops following");
}

//! One edge's word that a name is absent, revoked or still live, beside an edge that knows better.

use std::time::Duration;

use futures_util::future::join_all;
use ridgeline_client::{Client, Config, Error};
use ridgeline_proof::Hash;
use ridgeline_proof::testing::name;
use ridgeline_wire::{Ask, Refusal};
use tokio::time::{Instant, sleep};

use crate::clock;
use crate::edge::{Reply, TestEdge, client, fetch, honestly, impatient};
use crate::overlay::{Overlay, SEGMENT};
use crate::region::region;

fn is_look_up(ask: &Ask) -> bool {
    matches!(ask, Ask::Entry { .. } | Ask::Channel { .. })
}

fn refusing(refusal: Refusal) -> impl FnMut(&Overlay, &Ask) -> Reply {
    move |overlay, ask| if is_look_up(ask) { Some(Err(refusal)) } else { honestly(overlay, ask) }
}

fn carelessly(overlay: &Overlay, ask: &Ask) -> Reply {
    Some(overlay.answer(ask, false))
}

fn new_player(config: &Config) -> Client {
    Client::new(config.clone()).unwrap()
}

#[tokio::test]
async fn one_edge_cannot_deny_a_name_while_the_other_has_yet_to_greet() {
    let case = async |(liar, millis): (usize, u64)| {
        let overlay = Overlay::default();
        let ((edges, config), (name, bytes)) =
            (region(&overlay, 2), overlay.publish("/studio/f", 100));
        edges[liar].behave(refusing(Refusal::NotFound));
        edges[1 - liar].state().greets_after = Duration::from_millis(millis);
        assert_eq!(fetch(&new_player(&config), &name).await.unwrap(), bytes);
    };
    join_all([(0, 150), (1, 150), (0, 1200), (1, 1200)].map(case)).await;
}

#[tokio::test]
async fn one_edge_cannot_deny_a_name_or_a_channel_while_the_other_is_busy() {
    let case = async |(is_channel, millis): (bool, u64)| {
        let overlay = Overlay::default();
        let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
        let (file, _) = overlay.publish("/studio/f", 100);
        overlay.point("/studio/next", "/studio/f");
        liar.behave(refusing(Refusal::NotFound));
        let mut first_asked = None;
        honest.behave(move |overlay, ask| {
            let mut waited = || first_asked.get_or_insert_with(Instant::now).elapsed();
            let is_busy = is_look_up(ask) && waited() < Duration::from_millis(millis);
            if is_busy { Some(Err(Refusal::Busy)) } else { honestly(overlay, ask) }
        });
        let client = client(&[&liar, &honest]);
        match is_channel {
            true => assert_eq!(client.channel(&name("/studio/next")).await.unwrap(), file),
            false => assert_eq!(client.open(&file).await.unwrap().len(), 100),
        }
    };
    join_all([(true, 1), (false, 1), (true, 4000), (false, 4000)].map(case)).await;
}

#[tokio::test]
async fn a_denial_beside_an_edge_that_stays_busy_is_a_time_out() {
    let overlay = Overlay::default();
    let (denier, busy) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    busy.behave(refusing(Refusal::Busy));
    let outcome = impatient(&[&denier, &busy]).open(&name("/studio/f")).await;
    assert!(matches!(outcome, Err(Error::Unavailable { .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_denial_stands_beside_an_edge_that_is_frozen_or_cut_off() {
    let case = async |is_frozen: bool| {
        let overlay = Overlay::default();
        let (denier, other) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
        other.behave(refusing(Refusal::Unavailable));
        other.state().frozen = is_frozen;
        let outcome = client(&[&denier, &other]).open(&name("/studio/f")).await;
        assert!(matches!(outcome, Err(Error::NotFound(_))), "{outcome:?}");
    };
    join_all([true, false].map(case)).await;
}

#[tokio::test]
async fn one_edge_cannot_revoke_a_name_that_was_freed_and_published_again() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, _) = overlay.publish("/studio/f", 100);
    overlay.revoke(1);
    overlay.sign("/studio/f", b"the studio's own", 2);
    liar.behave(|overlay, ask| match ask {
        Ask::Entry { catalogue_size, .. } => Some(overlay.entry(0, *catalogue_size)),
        _ => honestly(overlay, ask),
    });
    assert_eq!(fetch(&client(&[&liar, &honest]), &name).await.unwrap(), b"the studio's own");
    assert_eq!(client(&[&liar, &honest]).open(&name).await.unwrap().len(), 16);
}

#[tokio::test]
async fn an_outage_while_a_key_is_replaced_is_no_revocation() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    let mut reader = impatient(&[&edge]).open(&name).await.unwrap().read(..).unwrap();
    overlay.sign("/studio/f", &bytes, 2);
    overlay.revoke(1);
    edge.behave(refusing(Refusal::Unavailable));
    let outcome = reader.next().await;
    assert!(matches!(outcome, Err(Error::Unavailable { .. })), "{outcome:?}");
    edge.behave(honestly);
    assert_eq!(reader.to_vec().await.unwrap(), bytes);
}

#[tokio::test]
async fn a_warm_client_does_not_open_a_release_that_was_retired_before_the_call() {
    let overlay = Overlay::default();
    let (edge, release) = (TestEdge::start(&overlay, "a"), overlay.publish_release("/studio/1"));
    overlay.point("/studio/stable", "/studio/1");
    let client = client(&[&edge]);
    client.channel(&name("/studio/stable")).await.unwrap();
    overlay.retire(&release);
    // An edge that has yet to hear of the retire answers truly as of the older bulletin.
    edge.behave(|overlay, ask| match ask {
        Ask::Entry { catalogue_size: 1, .. } => carelessly(overlay, ask),
        _ => honestly(overlay, ask),
    });
    assert!(matches!(client.open(&release).await, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn one_edge_cannot_serve_any_stripe_of_a_retired_name() {
    let overlay = Overlay::default();
    let ((edges, config), (name, _)) =
        (region(&overlay, 2), overlay.publish("/studio/f", 3 * 1024 * SEGMENT + 1));
    overlay.retire(&name);
    for liar in 0..2 {
        edges[liar].behave(carelessly);
        edges[1 - liar].behave(honestly);
        for start in (0..4).map(|stripe| (stripe * 1024 * SEGMENT) as u64) {
            let client = new_player(&config);
            let read = async { client.open(&name).await?.read(start..=start)?.to_vec().await };
            assert!(matches!(read.await, Err(Error::NotFound(_))), "at {start} from {liar}");
        }
    }
}

#[tokio::test]
async fn one_edge_cannot_serve_a_retired_name_while_the_other_has_yet_to_greet() {
    let overlay = Overlay::default();
    let names = [
        overlay.publish("/studio/f", 100).0,
        overlay.publish("/studio/empty", 0).0,
        overlay.publish_release("/studio/1"),
    ];
    names.iter().for_each(|name| overlay.retire(name));
    for liar in 0..2 {
        let (edges, config) = region(&overlay, 2);
        edges[liar].behave(carelessly);
        edges[1 - liar].state().greets_after = Duration::from_millis(150);
        for name in &names[..2] {
            let outcome = fetch(&new_player(&config), name).await;
            assert!(matches!(outcome, Err(Error::NotFound(_))), "{name} from {liar}");
        }
        for name in &names {
            let outcome = new_player(&config).open(name).await;
            assert!(matches!(outcome, Err(Error::NotFound(_))), "{name} from {liar}");
        }
    }
}

#[tokio::test]
async fn an_edge_that_stays_busy_does_not_hold_up_a_name_that_is_optional() {
    let overlay = Overlay::default();
    let (denier, busy) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    busy.behave(refusing(Refusal::Busy));
    let outcome = client(&[&denier, &busy]).open_optional(&name("/studio/delta")).await;
    assert!(matches!(outcome, Err(Error::NotFound(_))), "{outcome:?}");
}

#[tokio::test]
async fn one_edge_cannot_make_an_absent_name_a_revoked_one() {
    let overlay = Overlay::default();
    let [a, liar, c] = ["a", "b", "c"].map(|id| TestEdge::start(&overlay, id));
    liar.behave(refusing(Refusal::Revoked));
    for edges in [[&a, &liar], [&liar, &a]] {
        let outcome = client(&edges).open(&name("/studio/f")).await;
        assert!(matches!(outcome, Err(Error::Unavailable { .. })), "{outcome:?}");
    }
    for edges in [[&a, &liar, &c], [&liar, &a, &c]] {
        let outcome = client(&edges).open(&name("/studio/f")).await;
        assert!(matches!(outcome, Err(Error::NotFound(_))), "{outcome:?}");
    }
}

#[tokio::test]
async fn one_edge_cannot_release_the_finished_part_of_a_retired_name() {
    let (overlay, folder) = (Overlay::default(), tempfile::tempdir().unwrap());
    let ((edges, config), (name, bytes)) =
        (region(&overlay, 2), overlay.publish("/studio/f", 1024 * SEGMENT));
    overlay.retire(&name);
    let (out, part) =
        (folder.path().join("out"), format!(".ridgeline-{:.16}.part", Hash::of(b"out")));
    for liar in 0..2 {
        edges[liar].behave(carelessly);
        edges[1 - liar].behave(honestly);
        std::fs::write(folder.path().join(&part), &bytes).unwrap();
        let saved =
            async { new_player(&config).open(&name).await?.download(&out, |_, _| {}).await };
        assert!(matches!(saved.await, Err(Error::NotFound(_))) && !out.exists(), "from {liar}");
    }
}

#[tokio::test]
async fn time_in_which_the_player_was_paused_is_not_held_against_the_second_edge() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let ((name, _), client) = (overlay.publish("/studio/f", 100), client(&[&liar, &honest]));
    liar.behave(refusing(Refusal::NotFound));
    honest.state().frozen = true;
    let pause = async {
        sleep(Duration::from_millis(500)).await;
        clock::jump(Duration::from_secs(4)).await;
        sleep(Duration::from_millis(100)).await;
        honest.state().frozen = false;
    };
    assert_eq!(tokio::join!(client.open(&name), pause).0.unwrap().len(), 100);
}

#[tokio::test]
async fn a_dead_edge_is_not_dialled_again_for_each_name_that_is_opened() {
    let overlay = Overlay::default();
    let ((mut edges, config), (name, bytes)) =
        (region(&overlay, 2), overlay.publish("/studio/f", 100));
    drop(edges.pop());
    let client = new_player(&config);
    for _ in 0..20 {
        let file = client.open(&name).await.unwrap();
        assert_eq!(file.read(..).unwrap().to_vec().await.unwrap(), bytes);
    }
    assert!(client.usage().connections < 10, "{:?}", client.usage());
}

#[tokio::test]
async fn an_edge_that_disputed_a_liar_at_once_is_still_asked_about_a_retired_name() {
    let case = async |(number, liar): (usize, usize)| {
        let overlay = Overlay::default();
        let ((mut edges, _), (retired, _)) =
            (region(&overlay, 2), overlay.publish(&format!("/studio/{number}"), 100));
        overlay.retire(&retired);
        edges.push(TestEdge::start(&overlay, "frozen"));
        edges[2].state().frozen = true;
        let client = client(&Vec::from_iter(&edges));
        edges[liar].behave(refusing(Refusal::Revoked));
        assert!(client.open(&name("/studio/absent")).await.is_err());
        edges[liar].behave(carelessly);
        assert!(fetch(&client, &retired).await.is_err(), "{retired} was served");
    };
    join_all([0, 1].repeat(4).into_iter().enumerate().map(case)).await;
}

#[tokio::test]
async fn a_regions_only_edge_cannot_serve_a_retired_name() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, _) = overlay.publish("/studio/f", 100);
    overlay.retire(&name);
    liar.behave(carelessly);
    assert!(matches!(fetch(&client(&[&liar, &honest]), &name).await, Err(Error::NotFound(_))));
    assert!(matches!(client(&[&liar, &honest]).open(&name).await, Err(Error::NotFound(_))));
}

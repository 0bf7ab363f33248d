//! Reading several channels as of one moment, as an update does with those of a rollout.

use ridgeline_proof::testing::name;
use ridgeline_wire::{Ask, Refusal};

use crate::edge::{TestEdge, client, honestly};
use crate::overlay::Overlay;

fn is_for(ask: &Ask, wanted: &str) -> bool {
    matches!(ask, Ask::Channel { channel, .. } if *channel == name(wanted).id())
}

#[tokio::test]
async fn one_edge_cannot_deny_one_of_several_channels() {
    for liar in 0..2 {
        let overlay = Overlay::default();
        let edges = [TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b")];
        overlay.point("/studio/stable", "/studio/1");
        overlay.point("/studio/next", "/studio/2");
        edges[liar].behave(|overlay, ask| match is_for(ask, "/studio/next") {
            true => Some(Err(Refusal::NotFound)),
            false => honestly(overlay, ask),
        });
        let wanted = ["/studio/stable", "/studio/next", "/studio/absent"].map(name);
        let found = client(&edges.each_ref()).channels(wanted.each_ref()).await.unwrap();
        assert_eq!(found, [Some(name("/studio/1")), Some(name("/studio/2")), None]);
    }
}

#[tokio::test]
async fn channels_that_change_together_between_two_answers_are_not_mixed() {
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let channels = ["/studio/stable", "/studio/next"];
    channels.iter().for_each(|channel| overlay.point(channel, "/studio/1"));
    let mut answered = 0;
    edge.behave(move |overlay, ask| {
        if matches!(ask, Ask::Channel { .. }) {
            answered += 1;
            if answered == 2 {
                channels.iter().for_each(|channel| overlay.point(channel, "/studio/2"));
            }
        }
        honestly(overlay, ask)
    });
    let found = client(&[&edge]).channels(channels.map(name).each_ref()).await.unwrap();
    assert_eq!(found, [Some(name("/studio/2")), Some(name("/studio/2"))]);
}

/// Another publisher's channel moves before each bulletin. Like a real edge, it knows only the tables of
/// its own rounds.
fn beside_a_busy_publisher(edge: &TestEdge) {
    let mut rounds = Vec::new();
    edge.behave(move |overlay, ask| match ask {
        Ask::Bulletin { nonce } | Ask::LocalBulletin { nonce } => {
            overlay.point("/other/live", &format!("/other/{}", fastrand::u64(..)));
            rounds.push((overlay.bulletin(*nonce).tables.channels.root, overlay.snapshot()));
            honestly(&rounds[rounds.len() - 1].1, ask)
        }
        Ask::Channel { table, .. } => match rounds.iter().find(|(root, _)| root == table) {
            Some((_, then)) => honestly(then, ask),
            None => Some(Err(Refusal::Stale)),
        },
        _ => honestly(overlay, ask),
    });
}

fn bulletins_asked(edges: &[TestEdge]) -> usize {
    let asks = edges.iter().flat_map(TestEdge::take_asks);
    asks.filter(|ask| matches!(ask, Ask::Bulletin { .. } | Ask::LocalBulletin { .. })).count()
}

#[tokio::test]
async fn beside_a_busy_publisher_a_check_takes_one_bulletin_from_each_of_two_edges() {
    let overlay = Overlay::default();
    let edges = ["a", "b"].map(|id| TestEdge::start(&overlay, id));
    edges.iter().for_each(beside_a_busy_publisher);
    let release = overlay.publish_release("/studio/1");
    overlay.point("/studio/stable", "/studio/1");
    let client = client(&edges.each_ref()).begun_now();
    let wanted = ["/studio/stable", "/studio/absent"].map(name);
    assert_eq!(client.channels(wanted.each_ref()).await.unwrap(), [Some(release.clone()), None]);
    client.open(&release).await.unwrap();
    assert_eq!(bulletins_asked(&edges), 2);
}

#[tokio::test]
async fn an_edge_that_is_cut_off_while_channels_move_is_left_as_a_witness() {
    let overlay = Overlay::default();
    let edges = ["a", "b", "c"].map(|id| TestEdge::start(&overlay, id));
    edges.iter().for_each(beside_a_busy_publisher);
    edges[1].behave(|overlay, ask| match ask {
        Ask::Bulletin { .. } | Ask::LocalBulletin { .. } => None,
        Ask::Channel { .. } => Some(Err(Refusal::Stale)),
        _ => honestly(overlay, ask),
    });
    edges[2].state().greets_after = std::time::Duration::from_millis(50);
    overlay.point("/studio/stable", "/studio/1");
    let wanted = ["/studio/stable", "/studio/absent"].map(name);
    let found = client(&edges.each_ref()).channels(wanted.each_ref()).await.unwrap();
    assert_eq!(found, [Some(name("/studio/1")), None]);
    assert!(bulletins_asked(&edges) <= 3);
}

#[tokio::test]
async fn a_denial_that_comes_true_later_is_not_joined_with_the_earlier_channels() {
    let overlay = Overlay::default();
    let edges = ["a", "b"].map(|id| TestEdge::start(&overlay, id));
    overlay.point("/studio/stable", "/studio/1");
    let promoted = overlay.snapshot();
    promoted.point("/studio/stable", "/studio/2");
    overlay.point("/studio/next", "/studio/2");
    // The first edge hides a rollout, which is promoted before the second is asked.
    let (later, mut has_lied) = (promoted.clone(), false);
    edges[0].behave(move |overlay, ask| match is_for(ask, "/studio/next") {
        _ if has_lied => honestly(&later, ask),
        true => {
            has_lied = true;
            Some(Err(Refusal::NotFound))
        }
        false => honestly(overlay, ask),
    });
    edges[1].behave(move |_, ask| honestly(&promoted, ask));
    let wanted = ["/studio/stable", "/studio/next"].map(name);
    let found = client(&edges.each_ref()).channels(wanted.each_ref()).await.unwrap();
    assert_eq!(found, [Some(name("/studio/2")), None]);
}

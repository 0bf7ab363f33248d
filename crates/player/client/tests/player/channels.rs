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

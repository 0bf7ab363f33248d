//! A publisher against origins that are too busy to answer.

use std::time::Duration;

use ridgeline_control::{Admission, Link, LinkError, Listener};
use ridgeline_proof::testing::name;
use ridgeline_publisher::Item;
use ridgeline_upload::{Refused, Reply, Request, Success};

use super::{ORIGINS, block_on, start, studio};
use crate::stolen_replicas::identity;

const PATIENCE: Duration = Duration::from_secs(3);

/// Says that it is working for twice the publisher's time-out, and then gives an answer that no retry could bring.
async fn answer_late(mut link: Link) -> Result<(), LinkError> {
    link.recv::<Request>().await?;
    for _ in 0..60 {
        link.send(&Reply::Ok(Success::Working)).await?;
        tokio::time::sleep(PATIENCE / 30).await;
    }
    loop {
        link.send(&Reply::Err(Refused::NotAllowed)).await?;
        link.recv::<Request>().await?;
    }
}

#[test]
fn an_upload_that_is_queued_at_a_working_origin_outwaits_its_time_out() {
    let mut overlay = start(&[]);
    ORIGINS.iter().for_each(|id| overlay.kill(id).unwrap());
    block_on(async {
        for id in ORIGINS {
            let (address, origin) = (overlay.node(id).unwrap().publish, identity(&overlay, id));
            let (everyone, metrics) = (Admission::members(|_| true), &mut Default::default());
            let listener = Listener::bind(address.unwrap(), origin, everyone, metrics).await;
            let mut listener = listener.unwrap();
            tokio::spawn(async move {
                loop {
                    tokio::spawn(answer_late(listener.accept().await));
                }
            });
        }
        let queued = studio(&overlay).await.with_patience(PATIENCE);
        let answer = queued.publish(vec![Item::bytes(name("/studio/a"), "a")]).await.unwrap_err();
        assert!(answer.to_string().contains(&Refused::NotAllowed.to_string()), "{answer}");
    });
}

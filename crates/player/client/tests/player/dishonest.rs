//! An edge that lies. Alone it can only deny service; beside an honest edge, not even that.

use std::collections::HashMap;
use std::mem::discriminant;
use std::time::Duration;

use ridgeline_client::{Client, Error, Via};
use ridgeline_proof::catalogue::compaction::{SignedCompaction, Statement};
use ridgeline_proof::catalogue::{Cosignature, Cosignatures};
use ridgeline_proof::testing::{certify, member, name, operator, seating, secret};
use ridgeline_proof::{Role, codec};
use ridgeline_wire::{Ask, Refusal};

use crate::edge::{Reply, TestEdge, client, config, fetch, honestly, impatient};
use crate::overlay::{Answer, Overlay, SEGMENT};
use crate::region::region;

/// Flips a bit of segment 40.
fn forging(overlay: &Overlay, ask: &Ask) -> Reply {
    match (ask, honestly(overlay, ask)) {
        (Ask::Run { span, .. }, Some(Ok(Answer::Run { proof, payloads, end })))
            if span.indexes().contains(&40) =>
        {
            let mut bytes = payloads.to_vec();
            bytes[(40 - span.indexes().start) as usize * SEGMENT] ^= 1;
            Some(Ok(Answer::Run { proof, payloads: bytes.into(), end }))
        }
        (_, answer) => answer,
    }
}

/// Gives its first true answer to every later ask that `frozen` picks and that is of the same kind.
fn replaying(frozen: fn(&Ask) -> bool) -> impl FnMut(&Overlay, &Ask) -> Reply {
    let mut first = HashMap::new();
    move |overlay, ask| match overlay.answer(ask, false) {
        Ok(answer) if frozen(ask) => {
            Some(Ok(first.entry(discriminant(ask)).or_insert(answer).clone()))
        }
        Err(_) if frozen(ask) && first.contains_key(&discriminant(ask)) => {
            Some(Ok(first[&discriminant(ask)].clone()))
        }
        answer => Some(answer),
    }
}

#[tokio::test]
async fn forged_bytes_are_never_released_and_their_edge_is_not_hammered() {
    let overlay = Overlay::default();
    let (liar, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 1 << 20));
    liar.behave(forging);
    let mut reader = impatient(&[&liar]).get(&name).await.unwrap();
    let error = loop {
        match reader.next().await {
            Ok(chunk) => {
                let chunk = chunk.expect("segment 40 cannot be had");
                assert!(bytes[chunk.offset as usize..].starts_with(&chunk.bytes));
            }
            Err(error) => break error,
        }
    };
    assert!(error.to_string().contains("a: it sent false data"), "{error}");
    assert!(liar.take_segments().iter().filter(|&&index| index == 40).count() < 10);
}

#[tokio::test]
async fn a_client_leaves_a_forging_edge_and_stays_away() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (client, (name, bytes)) =
        (client(&[&liar, &honest]), overlay.publish("/studio/f", 1 << 20));
    liar.behave(forging);
    assert!(fetch(&client, &name).await.unwrap() == bytes);
    liar.take_asks();
    assert!(fetch(&client, &name).await.unwrap() == bytes);
    assert!(!liar.take_segments().contains(&0));
}

#[tokio::test]
async fn a_segment_that_is_corrupt_once_is_fetched_again() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 1 << 20));
    let mut healed = false;
    edge.behave(move |overlay, ask| {
        let answer = if healed { honestly(overlay, ask) } else { forging(overlay, ask) };
        healed |= matches!(ask, Ask::Run { .. });
        answer
    });
    assert!(fetch(&client(&[&edge]), &name).await.unwrap() == bytes);
}

#[tokio::test]
async fn another_names_binding_or_segment_does_not_stand_in() {
    let overlay = Overlay::default();
    let (liar, (wanted, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    overlay.sign("/studio/g", &[0; 100], 1);
    for bindings_too in [false, true] {
        liar.behave(move |overlay, &(mut ask)| {
            match &mut ask {
                Ask::Run { name: id, .. } => *id = name("/studio/g").id(),
                Ask::Entry { name: id, .. } if bindings_too => *id = name("/studio/g").id(),
                _ => {}
            }
            honestly(overlay, &ask)
        });
        let error = fetch(&impatient(&[&liar]), &wanted).await.unwrap_err();
        assert!(error.to_string().contains("false data"), "{error}");
    }
}

async fn a_revoked_key_is_refused_behind(
    conduct: impl FnMut(&Overlay, &Ask) -> Reply + Send + 'static,
) {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, _) = overlay.publish("/studio/f", 100);
    liar.behave(conduct);
    // Gives it something to replay.
    let _ = fetch(&impatient(&[&liar]), &name).await;
    overlay.revoke(1);
    assert!(fetch(&impatient(&[&liar]), &name).await.is_err());
    assert!(matches!(fetch(&client(&[&liar, &honest]), &name).await, Err(Error::Revoked(_))));
}

#[tokio::test]
async fn a_replayed_bulletin_does_not_bring_a_key_back() {
    a_revoked_key_is_refused_behind(replaying(|_| true)).await;
}

#[tokio::test]
async fn a_replayed_key_row_does_not_bring_a_key_back() {
    a_revoked_key_is_refused_behind(replaying(|ask| matches!(ask, Ask::Key { .. }))).await;
}

#[tokio::test]
async fn withholding_the_key_row_does_not_bring_a_key_back() {
    let conduct = |overlay: &Overlay, ask: &Ask| {
        (!matches!(ask, Ask::Key { .. })).then(|| overlay.answer(ask, false))
    };
    a_revoked_key_is_refused_behind(conduct).await;
}

#[tokio::test]
async fn a_replayed_channel_row_does_not_undo_a_move() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    liar.behave(replaying(|ask| matches!(ask, Ask::Channel { .. })));
    let client = client(&[&liar, &honest]);
    for release in ["/studio/1", "/studio/2"] {
        overlay.point("/studio/stable", release);
        assert_eq!(client.channel(&name("/studio/stable")).await.unwrap(), name(release));
    }
}

#[tokio::test]
async fn no_invented_refusal_fails_a_download_that_another_edge_can_serve() {
    use Refusal::{Busy, NotFound, PastEnd, Revoked, Stale, Unavailable};
    let kinds: [fn(&Ask) -> bool; 4] = [
        |ask| matches!(ask, Ask::Bulletin { .. } | Ask::LocalBulletin { .. }),
        |ask| matches!(ask, Ask::Entry { .. }),
        |ask| matches!(ask, Ask::Key { .. }),
        |ask| matches!(ask, Ask::Run { span, .. } if span.run() > 0),
    ];
    let case = |refused: fn(&Ask) -> bool, refusal| async move {
        let overlay = Overlay::default();
        let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
        let (name, bytes) = overlay.publish("/studio/f", 1_200_000);
        liar.behave(
            move |overlay, ask| {
                if refused(ask) { Some(Err(refusal)) } else { honestly(overlay, ask) }
            },
        );
        assert!(fetch(&client(&[&liar, &honest]), &name).await.unwrap() == bytes, "{refusal}");
    };
    for refusal in [NotFound, Revoked, PastEnd, Stale, Busy, Unavailable] {
        futures_util::future::join_all(kinds.map(|refused| case(refused, refusal))).await;
    }
}

#[tokio::test]
async fn the_proof_of_a_retire_beats_an_older_binding() {
    let overlay = Overlay::default();
    let (honest, liar) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, _) = overlay.publish("/studio/f", 100);
    overlay.retire(&name);
    liar.behave(|overlay, ask| Some(overlay.answer(ask, false)));
    assert!(matches!(fetch(&client(&[&honest, &liar]), &name).await, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn a_retire_that_was_undone_does_not_hide_the_name() {
    let overlay = Overlay::default();
    let (liar, honest) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, _) = overlay.publish("/studio/f", 100);
    overlay.retire(&name);
    let (_, bytes) = overlay.publish("/studio/f", 100);
    liar.behave(|overlay, ask| match ask {
        Ask::Entry { catalogue_size, .. } => Some(overlay.entry(1, *catalogue_size)),
        _ => honestly(overlay, ask),
    });
    assert_eq!(fetch(&client(&[&liar, &honest]), &name).await.unwrap(), bytes);
}

#[tokio::test]
async fn one_edge_of_a_region_cannot_serve_a_retired_name() {
    let overlay = Overlay::default();
    let (edges, config) = region(&overlay, 2);
    edges[0].behave(|overlay, ask| Some(overlay.answer(ask, false)));
    for number in 0..20 {
        let (name, _) = overlay.publish(&format!("/studio/{number}"), 100);
        overlay.retire(&name);
        let outcome = fetch(&Client::new(config.clone()).unwrap(), &name).await;
        assert!(matches!(outcome, Err(Error::NotFound(_))), "{name}");
    }
}

/// An edge that has dropped the first two of three entries.
fn compacted(is_forged: bool, cosigners: &[&str]) -> impl FnMut(&Overlay, &Ask) -> Reply + use<> {
    let replica = member("registry-0", Role::Registry, ([127, 0, 0, 1], 1).into());
    let (signer, gap) = ((&secret("registry-0"), operator().sign(&replica)), 0..2);
    let statement = Statement::new(0, 3, std::slice::from_ref(&gap));
    let others = cosigners.iter().map(|id| Cosignature::sign(&secret(id), &statement)).collect();
    let signed = SignedCompaction::sign(signer, 0, 3, vec![gap]).with(Some(Cosignatures(others)));
    let compaction = signed.check(&operator().public()).unwrap();
    move |overlay, ask| match ask {
        Ask::Entry { .. } | Ask::Run { .. } => Some(Err(Refusal::NotFound)),
        Ask::Gap { position } | Ask::CertifiedGap { position } => {
            let mut proof = codec::encode(&compaction.prove(*position)?);
            proof[10] ^= u8::from(is_forged);
            Some(Ok(Answer::Record(proof.into())))
        }
        _ => honestly(overlay, ask),
    }
}

/// Answers with the bulletins of three seats, and otherwise as `rest` does.
fn seated(mut rest: impl FnMut(&Overlay, &Ask) -> Reply) -> impl FnMut(&Overlay, &Ask) -> Reply {
    move |overlay, ask| match *ask {
        Ask::Bulletin { nonce } | Ask::LocalBulletin { nonce } => {
            let certified = certify(overlay.bulletin(nonce), &seating(0, 1, &[0, 1, 2]), &[0, 1]);
            Some(Ok(Answer::Record(certified.encode().into())))
        }
        _ => rest(overlay, ask),
    }
}

#[tokio::test]
async fn a_gap_beats_a_binding_only_with_a_quorum_of_seats() {
    let overlay = Overlay::default();
    let denier = TestEdge::start(&overlay, "a");
    let other = TestEdge::start(&overlay, "b");
    let (name, bytes) = overlay.publish("/studio/f", 100);
    overlay.retire(&name);
    overlay.publish("/studio/later", 1);
    other.behave(seated(|overlay, ask| Some(overlay.answer(ask, false))));

    denier.behave(seated(compacted(false, &[])));
    assert_eq!(fetch(&client(&[&denier, &other]), &name).await.unwrap(), bytes);
    denier.behave(seated(compacted(false, &["registry-2"])));
    assert!(matches!(fetch(&client(&[&denier, &other]), &name).await, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn a_signed_gap_beats_a_binding_and_a_forged_one_does_not() {
    let overlay = Overlay::default();
    let (denier, other) = (TestEdge::start(&overlay, "a"), TestEdge::start(&overlay, "b"));
    let (name, bytes) = overlay.publish("/studio/f", 100);
    overlay.retire(&name);
    overlay.publish("/studio/later", 1);
    other.behave(|overlay, ask| Some(overlay.answer(ask, false)));

    denier.behave(compacted(true, &[]));
    assert_eq!(fetch(&client(&[&denier, &other]), &name).await.unwrap(), bytes);
    denier.behave(compacted(false, &[]));
    assert!(matches!(fetch(&client(&[&denier, &other]), &name).await, Err(Error::NotFound(_))));
}

#[tokio::test]
async fn the_only_edge_is_used_again_soon_after_it_has_long_lied_to_many_calls() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 99_999));
    let mut config = config(&[&edge]);
    (config.via, config.timeout) = (Some(Via::Direct), Duration::from_secs(3));
    let client = Client::new(config).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    edge.behave(move |overlay, ask| match random.u8(..6) {
        0 => None,
        1 => Some(Err(Refusal::Stale)),
        2 | 3 => Some(Ok(Answer::Record(vec![7; 99].into()))),
        _ => honestly(overlay, ask),
    });
    let calls = (0..4).map(|_| async {
        for _ in 0..5 {
            assert!(fetch(&client, &name).await.ok().is_none_or(|got| got == bytes));
        }
    });
    futures_util::future::join_all(calls).await;
    edge.behave(honestly);
    // An ask that it has withheld is given up after the time-out.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(fetch(&client, &name).await.unwrap() == bytes);
}

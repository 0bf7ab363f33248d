//! Publishes, channel moves and revocations reach a client that already holds a bulletin.

use std::time::Duration;

use ridgeline_client::{Client, Error};
use ridgeline_proof::limits::LEASE;
use ridgeline_proof::testing::{certify, name, seating};
use ridgeline_proof::{Attestation, Bulletin};
use ridgeline_wire::{Ask, Refusal};

use crate::edge::{TestEdge, client, config, fetch, honestly, impatient};
use crate::overlay::{Answer, Overlay};

#[tokio::test]
async fn not_found_never_hides_a_later_publish() {
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let client = client(&[&edge]);
    assert!(matches!(fetch(&client, &name("/studio/f")).await, Err(Error::NotFound(_))));
    // As of the bulletin that the client holds, "not found" is still the truth.
    edge.behave(|overlay, ask| match ask {
        Ask::Entry { catalogue_size: 0, .. } => Some(Err(Refusal::NotFound)),
        _ => honestly(overlay, ask),
    });
    let (name, bytes) = overlay.publish("/studio/f", 100);
    assert_eq!(fetch(&client, &name).await.unwrap(), bytes);
}

#[tokio::test]
async fn a_channel_is_read_as_of_the_call() {
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let (client, channel) = (client(&[&edge]), name("/studio/stable"));
    assert!(matches!(client.channel(&channel).await, Err(Error::NotFound(_))));
    for release in ["/studio/1", "/studio/2", "/studio/1"] {
        overlay.point("/studio/stable", release);
        assert_eq!(client.channel(&channel).await.unwrap(), name(release));
    }
}

#[tokio::test]
async fn a_local_bulletin_opens_a_file_but_settles_no_channel_release_or_denial() {
    let overlay = Overlay::default();
    let (edge, (file, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    overlay.point("/studio/stable", "/studio/f");
    let release = overlay.publish_release("/studio/1");
    client(&[&edge]).open(&release).await.unwrap();
    edge.behave(|overlay, ask| match *ask {
        Ask::Bulletin { nonce } => honestly(overlay, &Ask::LocalBulletin { nonce }),
        _ => honestly(overlay, ask),
    });
    assert_eq!(fetch(&client(&[&edge]), &file).await.unwrap(), bytes);
    assert!(impatient(&[&edge]).channel(&name("/studio/stable")).await.is_err());
    assert!(impatient(&[&edge]).open(&release).await.is_err());
    let missing = fetch(&impatient(&[&edge]), &name("/studio/missing")).await;
    assert!(!matches!(missing, Ok(_) | Err(Error::NotFound(_))));
}

#[tokio::test]
async fn a_revocation_ends_a_download_under_way() {
    let overlay = Overlay::default();
    let (edge, (name, _)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 16 << 20));
    let client = client(&[&edge]);
    let mut reader = client.get(&name).await.unwrap();
    reader.next().await.unwrap();
    let (key, other) = (reader.file().binding().key, crate::edge::client(&[&edge]));
    assert!(!other.is_revoked(key).await.unwrap());
    overlay.revoke(1);
    assert!(other.is_revoked(key).await.unwrap());
    assert!(matches!(reader.to_vec().await, Err(Error::Revoked(_))));
    assert!(matches!(client.open(&name).await, Err(Error::Revoked(_))));
}

#[tokio::test]
async fn a_download_carries_on_under_the_key_that_signed_it_again() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 16 << 20));
    let mut reader = client(&[&edge]).get(&name).await.unwrap();
    let first = reader.next().await.unwrap().unwrap().bytes;
    overlay.sign(name.as_str(), &bytes, 2);
    overlay.revoke(1);
    assert!([&first[..], &reader.to_vec().await.unwrap()].concat() == bytes);
}

#[tokio::test]
async fn a_file_that_was_signed_again_is_fetched_twice_only_by_the_read_that_finds_that_out() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    let file = client(&[&edge]).open(&name).await.unwrap();
    overlay.sign(name.as_str(), &bytes, 2);
    assert_eq!(file.read(..).unwrap().to_vec().await.unwrap(), bytes);
    edge.take_asks();
    assert_eq!(file.clone().read(..).unwrap().to_vec().await.unwrap(), bytes);
    assert_eq!(edge.take_segments(), [0]);
}

#[tokio::test]
async fn a_download_does_not_carry_on_with_other_bytes_under_its_name() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 16 << 20));
    let mut reader = client(&[&edge]).get(&name).await.unwrap();
    reader.next().await.unwrap();
    overlay.revoke(1);
    overlay.sign(name.as_str(), &vec![7; bytes.len()], 2);
    assert!(matches!(reader.to_vec().await, Err(Error::Revoked(_))));
}

/// The bytes are here and verified, and the edge would go on serving. Only the lease is missing.
#[tokio::test]
async fn nothing_is_released_once_the_lease_has_lapsed() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    let file = impatient(&[&edge]).open(&name).await.unwrap();
    let mut reader = file.read_ranges([0..1, 1..100]).unwrap();
    reader.next().await.unwrap();
    edge.behave(|overlay, ask| match ask {
        Ask::Bulletin { .. } | Ask::LocalBulletin { .. } => Some(Err(Refusal::Unavailable)),
        _ => honestly(overlay, ask),
    });
    tokio::time::sleep(LEASE + Duration::from_millis(10)).await;
    assert!(matches!(reader.next().await, Err(Error::Unavailable { .. })));
    edge.behave(honestly);
    assert_eq!(reader.to_vec().await.unwrap(), bytes[1..]);
}

/// The edge hides the revocation in everything but the bulletin, which it cannot forge.
#[tokio::test]
async fn a_lease_is_not_renewed_past_a_revocation() {
    let overlay = Overlay::default();
    let (edge, (name, _)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 1 << 20));
    edge.behave(|overlay, ask| Some(overlay.answer(ask, false)));
    let mut reader = client(&[&edge]).get(&name).await.unwrap();
    overlay.revoke(1);
    tokio::time::sleep(LEASE).await;
    assert!(matches!(reader.next().await, Err(Error::Revoked(_))));
}

#[tokio::test]
async fn a_launcher_that_knows_the_seats_takes_no_bulletin_with_fewer_signatures() {
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let (file, bytes) = overlay.publish("/studio/f", 100);
    let launcher = || {
        let mut config = config(&[&edge]);
        config.seating = Some(seating(0, 2, &[0, 1, 2]));
        config.timeout = Duration::from_secs(2);
        Client::new(config).unwrap()
    };
    type Signing = fn(Bulletin) -> Attestation;
    let signings: [(Signing, bool); 5] = [
        (
            |bulletin| Attestation {
                certificate: None,
                ..certify(bulletin, &seating(0, 2, &[0]), &[0])
            },
            false,
        ),
        (|bulletin| certify(bulletin, &seating(0, 2, &[0, 1, 2]), &[0]), false),
        (|bulletin| certify(bulletin, &seating(0, 1, &[0]), &[0]), false),
        (|bulletin| certify(bulletin, &seating(0, 2, &[0, 1, 2]), &[0, 2]), true),
        (|bulletin| certify(bulletin, &seating(0, 3, &[3, 4, 5]), &[4, 5]), true),
    ];
    for (sign, is_enough) in signings {
        edge.behave(move |overlay, ask| match *ask {
            Ask::Bulletin { nonce } | Ask::LocalBulletin { nonce } => {
                Some(Ok(Answer::Record(sign(overlay.bulletin(nonce)).encode().into())))
            }
            _ => honestly(overlay, ask),
        });
        assert_eq!(fetch(&launcher(), &file).await.ok(), Some(bytes.clone()).filter(|_| is_enough));
    }
}

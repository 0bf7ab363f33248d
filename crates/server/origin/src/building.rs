//! Makes an uploaded tree from its [parcel](ridgeline_recipe), and from stored bytes that its key may read.

use std::time::Instant;

use ridgeline_control::{LinkError, LinkReader};
use ridgeline_durable::blocking;
use ridgeline_proof::lab;
use ridgeline_recipe::Parcel;
use ridgeline_recipe::limits::PARCEL_EXTRA_BYTES_MAX;
use ridgeline_upload::{Put, Refused, Reply};

use crate::limits::RECIPE_TIME_MAX;
use crate::quota::Charge;
use crate::session::disk;
use crate::spool::Spool;
use crate::store::{Borrower, Incoming, Pin, span};
use crate::transfer;
use crate::uploader::{Pending, Uploader, at_once, detached};

/// Receives the parcel that follows `put`, and has the tree made.
pub async fn begin(
    uploader: &Uploader,
    reader: &mut LinkReader,
    pin: Result<Pin, Refused>,
    (put, parcel_bytes): (Put, u32),
) -> Result<Pending, LinkError> {
    let (replica, needed) = (&uploader.replica, put.sent.ranges.bytes());
    if !put.is_consistent() || parcel_bytes as usize > needed as usize + PARCEL_EXTRA_BYTES_MAX {
        return Err(LinkError::Malformed);
    }
    // How much of the tree is new to this origin is known only once it is made.
    let allowed = async {
        uploader.check_names(&put.layout).await?;
        Ok((pin?, uploader.admit(put.root, parcel_bytes.min(needed)).await?))
    };
    let (pin, charge) = match allowed.await {
        Ok(allowed) => allowed,
        Err(refused) => {
            transfer::skip(reader, parcel_bytes as usize).await?;
            return Ok(at_once(Err(refused)));
        }
    };
    let parcel = match Spool::receive(uploader, reader, parcel_bytes as usize).await? {
        Ok(parcel) => parcel,
        Err(error) => return Ok(at_once(Err(disk(error)))),
    };
    replica.metrics.origin_bytes_uploaded.inc_by(parcel_bytes.into());
    let place = replica.intake.queue(&uploader.key).await;
    let uploader = uploader.clone();
    Ok(detached(async move {
        let _place = place;
        build(uploader, put, parcel, pin, charge).await
    }))
}

async fn build(uploader: Uploader, put: Put, parcel: Spool, pin: Pin, charge: Charge) -> Reply {
    let (replica, root) = (uploader.replica.clone(), put.root);
    let bench = replica.intake.bench(&uploader.key).await;
    uploader.authorize().await?;
    let _in_hand = replica.in_hand.enter(uploader.key.publisher()).await;
    let maker = uploader.clone();
    let made = blocking(move || make(&maker, put, parcel));
    let incoming = made.await.map_err(disk)?.ok_or(Refused::Lacking(root))?;
    // The bench has room for the check too. To wait for the key's own memory would be to wait for its senders.
    let reply = uploader.store_indirect((incoming, bench), pin, charge).await;
    replica.metrics.origin_trees_built.inc_by(reply.is_ok().into());
    reply
}

/// `None` if the parcel is unsound, or needs bytes that are not the borrower's to have. Blocks.
fn make(uploader: &Uploader, put: Put, spool: Spool) -> std::io::Result<Option<Incoming>> {
    let (replica, borrower) = (&uploader.replica, Borrower::Key(&uploader.key));
    let mut parcel = vec![0; spool.len()];
    spool.read(&mut parcel)?;
    let Some(decoded) = Parcel::decode(&parcel) else { return Ok(None) };
    let packed = decoded.recipe().steps.iter().find(|step| step.packs());
    let altered = packed.and_then(|step| step.outputs.first().copied());
    let Some(mut payloads) = replica.store.left_out(&put, borrower)? else { return Ok(None) };
    let end = Instant::now() + RECIPE_TIME_MAX;
    let goes_on = || {
        replica.store.note_progress();
        !uploader.is_revoked() && Instant::now() < end
    };
    let mut lenders = replica.store.lenders(borrower);
    if decoded.fill(&put.sent.ranges, &mut payloads, &mut lenders, goes_on).is_none() {
        return Ok(None);
    }
    drop(parcel);
    if let Some(output) = altered.filter(|_| lab::switch("other-zstd")) {
        payloads[span(output.range())].reverse();
    }
    replica.store.pare(put, &payloads, borrower)
}

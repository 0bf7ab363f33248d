//! Gathers the bytes of a tree of which no origin has a whole copy, but each byte is good on one.

use std::io;
use std::ops::Range;

use ridgeline_control::{Link, LinkError, LinkReader, LinkWriter, within};
use ridgeline_proof::Hash;
use ridgeline_upload::{Erased, Fetch, Layout, Ranges};

use crate::limits::PEER_TIME_MAX;
use crate::store::{Arrival, Header, bounds, span};
use crate::{Replica, transfer};

/// A tree's payloads, which are zeros where leaves are erased.
pub struct Gathered {
    pub payloads: Vec<u8>,
    pub erased: Erased,
    pub arrival: Arrival,
}

/// Gathers from our own copy and from those at the ends of these repair links, one of which lacks
/// `theirs`. A stretch that is whole in none is halved.
///
/// A leaf that is good in none is left out if it has ended, or if we have no part of it to lose. Any other
/// gives `None`.
pub async fn gather(
    replica: &Replica,
    peers: Vec<Link>,
    root: Hash,
    layout: &Layout,
    theirs: &Erased,
) -> io::Result<Option<Gathered>> {
    let look = move |it: &Replica| {
        let own = it.good_bytes(&root, &Ranges::default())?.map(|own| own.located);
        io::Result::Ok((own, it.store.rows(&[root])?.pop().flatten()))
    };
    let (own, Some(row)) = replica.blocking(look).await? else { return Ok(None) };
    let (mut erased, spare) = match own.as_ref().map(|own| &own.header.erased) {
        Some(ours) => (ours.without(&ours.without(&theirs.leaves)), ours.with(&row.ended)),
        None => (theirs.leaves.clone(), Ranges::default()),
    };
    let mut peers: Vec<_> = peers.into_iter().map(Link::split).collect();
    let (bounds, mut payloads) = (bounds(layout), vec![0; layout.bytes()]);
    let mut stretches = Vec::from_iter(erased.complement(layout.leaves() as u32).iter());
    while let Some(Range { start, end }) = stretches.pop() {
        let bytes = bounds[start as usize]..bounds[end as usize];
        match from_any(replica, &mut peers, root, bytes.clone()).await? {
            Some(good) => payloads[span(bytes)].copy_from_slice(&good),
            None if end - start > 1 => {
                stretches.extend([start.midpoint(end)..end, start..start.midpoint(end)]);
            }
            None if spare.touch(start..end) => erased = erased.with(&(start..end).into()),
            None => return Ok(None),
        }
    }
    let record = own.as_ref().map(|own| own.placement.record).or(row.stored.map(|it| it.record));
    let erased = match own {
        Some(own) => Header { erased, ..own.header }.describe_erased(),
        None => theirs.clone(),
    };
    Ok(Some(Gathered {
        payloads,
        erased,
        arrival: record.map_or(Arrival::Repair, Arrival::Pieced),
    }))
}

/// A peer whose link fails is not asked again.
async fn from_any(
    replica: &Replica,
    peers: &mut Vec<(LinkReader, LinkWriter)>,
    root: Hash,
    range: Range<u32>,
) -> io::Result<Option<Vec<u8>>> {
    let wanted = Ranges::from_iter([range.clone()]);
    let own = wanted.clone();
    if let Some(own) = replica.blocking(move |it| it.good_bytes(&root, &own)).await? {
        return Ok(own.payloads.get(span(range)).map(<[u8]>::to_vec));
    }
    for at in (0..peers.len()).rev() {
        match from_peer(&mut peers[at], root, &wanted).await {
            Ok(Some(bytes)) => {
                replica.metrics.origin_bytes_repaired.inc_by(bytes.len() as u64);
                return Ok(Some(bytes));
            }
            Ok(None) => {}
            Err(_) => drop(peers.remove(at)),
        }
    }
    Ok(None)
}

async fn from_peer(
    (reader, writer): &mut (LinkReader, LinkWriter),
    root: Hash,
    wanted: &Ranges,
) -> Result<Option<Vec<u8>>, LinkError> {
    writer.send(&Fetch::Read(vec![(root, wanted.clone())])).await?;
    if !within(PEER_TIME_MAX, reader.recv::<bool>()).await? {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    let push = |piece: &[u8]| {
        bytes.extend(piece);
        Ok(())
    };
    transfer::receive(reader, wanted.bytes() as usize, push).await?;
    Ok(Some(bytes))
}

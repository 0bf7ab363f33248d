//! Gathers the bytes of a tree of which no origin has a whole copy, but each byte is good on one.

use std::io;
use std::ops::Range;

use ridgeline_control::{Link, LinkError, LinkReader, LinkWriter, within};
use ridgeline_proof::Hash;
use ridgeline_upload::{Fetch, Layout, Ranges};

use crate::limits::PEER_TIME_MAX;
use crate::store::{bounds, span};
use crate::{Replica, transfer};

/// The payloads, from our own copy and from those at the ends of these repair links. A stretch that
/// is whole in none is halved, so `None` means that some leaf is good in none.
pub async fn gather(
    replica: &Replica,
    peers: Vec<Link>,
    root: Hash,
    layout: &Layout,
) -> io::Result<Option<Vec<u8>>> {
    let mut peers: Vec<_> = peers.into_iter().map(Link::split).collect();
    let (bounds, mut payloads) = (bounds(layout), Vec::with_capacity(layout.bytes()));
    // The first stretch is last, so that the payloads come in order.
    let mut stretches = Vec::from_iter(std::iter::once(0..layout.leaves()));
    while let Some(Range { start, end }) = stretches.pop() {
        match from_any(replica, &mut peers, root, bounds[start]..bounds[end]).await? {
            Some(bytes) => payloads.extend(bytes),
            None if end - start == 1 => return Ok(None),
            None => stretches.extend([start.midpoint(end)..end, start..start.midpoint(end)]),
        }
    }
    Ok(Some(payloads))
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

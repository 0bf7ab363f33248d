//! Gathers the bytes of a tree of which no origin has a whole copy, because some are damaged or erased.

use std::io;
use std::ops::Range;

use ridgeline_control::{Link, LinkError, LinkReader, LinkWriter, within};
use ridgeline_proof::{Hash, PayloadHash};
use ridgeline_upload::{Fetch, Layout, Ranges};

use crate::limits::PEER_TIME_MAX;
use crate::store::{Gaps, bounds, span};
use crate::{Replica, transfer};

/// Gathers from our own copy and from those at the ends of these repair links. A stretch that is whole
/// in none is halved.
///
/// Our own copy is asked first, so the result has every good leaf that it has. A leaf that is good in
/// no copy is left out if one of them has erased it, or if no name needs it.
///
/// Gives the payloads, with zeros in the gaps. `None` if any other leaf is good in no copy, or if
/// nothing would be gained. Clears `has_heard_all` if a link fails.
pub async fn gather(
    replica: &Replica,
    links: Vec<Link>,
    root: Hash,
    layout: &Layout,
    has_heard_all: &mut bool,
) -> io::Result<Option<(Vec<u8>, Gaps)>> {
    let look = move |replica: &Replica| {
        let own = replica.good_bytes(&root, &Ranges::default())?.map(|own| own.located);
        io::Result::Ok((own, replica.store.rows(&[root])?.pop().flatten()))
    };
    let (own, Some(row)) = replica.blocking(look).await? else { return Ok(None) };
    let all = Ranges::from(0..layout.leaves() as u32);
    let own_gaps = own.as_ref().map(|own| own.placement.gaps.clone());
    let mut hashes = own.map(|own| own.header.hashes);
    let mut erased = own_gaps.clone().unwrap_or_default();
    let mut nowhere = own_gaps.clone().unwrap_or(all.clone());
    let mut peers = Vec::new();
    for mut link in links {
        let answer = gaps_of(&mut link, root, &mut hashes).await;
        *has_heard_all &= answer.is_ok();
        let Ok(Some(theirs)) = answer else { continue };
        erased = erased.union(&theirs).intersection(&all);
        nowhere = nowhere.intersection(&theirs);
        peers.push(link.split());
    }
    // Ended leaves that we lack already are not brought back.
    let unwanted = row.leaves.ended.intersection(own_gaps.as_ref().unwrap_or(&erased));
    let mut gaps = nowhere.union(&unwanted);
    let mut may_lack = erased.clone();
    if replica.knows_leaves() {
        may_lack = may_lack.union(&all.without(&row.leaves.bound()));
    }

    let bounds = bounds(layout);
    let mut payloads = vec![0; layout.bytes()];
    let apart = [all.without(&erased), erased].map(|leaves| leaves.without(&gaps));
    let mut stretches = Vec::from_iter(apart.iter().flat_map(Ranges::iter));
    while let Some(Range { start, end }) = stretches.pop() {
        let bytes = bounds[start as usize]..bounds[end as usize];
        let asked = peers.len();
        let found = from_any(replica, &mut peers, root, bytes.clone()).await?;
        *has_heard_all &= peers.len() == asked;
        match found {
            Some(good) => payloads[span(bytes)].copy_from_slice(&good),
            None if end - start > 1 => {
                stretches.extend([start.midpoint(end)..end, start..start.midpoint(end)]);
            }
            None if may_lack.touch(start..end) => gaps = gaps.union(&(start..end).into()),
            None => return Ok(None),
        }
    }
    if row.intact().is_some_and(|copy| gaps.cover(&copy.gaps)) {
        return Ok(None);
    }
    if !may_lack.cover(&gaps) || gaps == all || hashes.is_none() && !gaps.is_empty() {
        return Ok(None);
    }
    Ok(Some((payloads, Gaps { leaves: gaps, hashes: hashes.unwrap_or_default() })))
}

/// The leaves that a peer lacks, or `None` if it has no copy. Fills in `hashes` if they are unknown.
async fn gaps_of(
    link: &mut Link,
    root: Hash,
    hashes: &mut Option<Vec<PayloadHash>>,
) -> Result<Option<Ranges>, LinkError> {
    let theirs: Option<Vec<_>> = within(PEER_TIME_MAX, link.call(&Fetch::Hashes(root))).await?;
    let Some(theirs) = theirs else { return Ok(None) };
    hashes.get_or_insert(theirs);
    let mut gaps: Vec<Ranges> = within(PEER_TIME_MAX, link.call(&Fetch::Gaps(vec![root]))).await?;
    Ok(gaps.pop())
}

/// A peer whose link fails is not asked again.
async fn from_any(
    replica: &Replica,
    peers: &mut Vec<(LinkReader, LinkWriter)>,
    root: Hash,
    range: Range<u32>,
) -> io::Result<Option<Vec<u8>>> {
    let wanted = Ranges::from(range.clone());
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

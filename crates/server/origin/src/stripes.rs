//! Reads trees from a peer, over several connections at once if one is slow.
//!
//! Under CUBIC, a connection over 400 ms with 2% loss carries about 40 KB/s however wide the path is.
//! Each further connection carries as much again.

use std::collections::VecDeque;
use std::time::Duration;

use futures_util::future::try_join_all;
use ridgeline_control::{Link, LinkError, LinkReader, LinkWriter, within};
use ridgeline_upload::{Fetch, Put, Ranges};

use crate::limits::{FETCH_BYTES_PER_SECOND, PEER_TIME_MAX, STRIPE_BYTES_MIN, STRIPES_MAX};
use crate::store::Incoming;
use crate::transfer;

/// Repair links to one peer. There is at least one.
pub struct Stripes {
    links: Vec<(LinkReader, LinkWriter)>,
    /// For each tree that is asked for and not yet received, the links of its stripes in order.
    dealt: VecDeque<Vec<usize>>,
}

impl Stripes {
    pub fn new(link: Link) -> Self {
        Self { links: vec![link.split()], dealt: VecDeque::new() }
    }

    pub fn count(&self) -> usize {
        self.links.len()
    }

    /// Call it only while no tree is on its way.
    pub fn add(&mut self, links: impl IntoIterator<Item = Link>) {
        self.links.extend(links.into_iter().map(Link::split));
    }

    /// Asks for the bytes that these trees are sent with.
    pub async fn ask(&mut self, puts: &[Put]) -> Result<(), LinkError> {
        let mut reads = vec![Vec::new(); self.count()];
        let mut loads = vec![0; self.count()];
        for put in puts {
            let stripes = cut(&put.sent.ranges, self.count());
            let chosen = deal(&stripes, &mut loads);
            for (&link, stripe) in chosen.iter().zip(stripes) {
                reads[link].push((put.root, stripe));
            }
            self.dealt.push_back(chosen);
        }
        for ((_, writer), reads) in self.links.iter_mut().zip(reads) {
            writer.send(&Fetch::Read(reads)).await?;
        }
        Ok(())
    }

    /// Receives the next of the trees that were asked for. `None` if the peer cannot send all of it.
    pub async fn receive(&mut self, put: &Put) -> Result<Option<Incoming>, LinkError> {
        let stripes = cut(&put.sent.ranges, self.count());
        let chosen = self.dealt.pop_front().expect("it was asked for");
        let mut incoming = Incoming::new(put.clone()).ok_or(LinkError::Malformed)?;
        let mut rest = incoming.fill();
        let receive = |(reader, stripe): (_, &Ranges)| {
            let into = rest.split_off_mut(..stripe.bytes() as usize).expect("the stripes add up");
            receive_stripe(reader, into)
        };
        let links = self.links.iter_mut().enumerate().filter(|(at, _)| chosen.contains(at));
        let readers = links.map(|(_, (reader, _))| reader);
        let arrived = try_join_all(readers.zip(&stripes).map(receive)).await?;
        Ok(if arrived.contains(&false) { None } else { Some(incoming) })
    }
}

/// Gives one tree's stripes to the links that have been asked for the fewest bytes, so that small trees
/// use all links too.
fn deal(stripes: &[Ranges], loads: &mut [u64]) -> Vec<usize> {
    let mut chosen = Vec::from_iter(0..loads.len());
    chosen.sort_by_key(|&link| loads[link]);
    chosen.truncate(stripes.len());
    chosen.sort_unstable();
    for (&link, stripe) in chosen.iter().zip(stripes) {
        loads[link] += u64::from(stripe.bytes());
    }
    chosen
}

async fn receive_stripe(reader: &mut LinkReader, mut into: &mut [u8]) -> Result<bool, LinkError> {
    if !within(PEER_TIME_MAX, reader.recv::<bool>()).await? {
        return Ok(false);
    }
    let bytes = into.len();
    let take = |piece: &[u8]| {
        into.split_off_mut(..piece.len()).ok_or(LinkError::Malformed)?.copy_from_slice(piece);
        Ok(())
    };
    transfer::receive(reader, bytes, take).await.map(|()| true)
}

/// How many connections a fetch needs, if one `took` so long over these `bytes`.
pub fn needed(bytes: u64, took: Duration) -> usize {
    let links = FETCH_BYTES_PER_SECOND * took.as_secs_f64() / bytes.max(1) as f64;
    (links.ceil() as usize).clamp(1, STRIPES_MAX)
}

/// Cuts `ranges` into at most `links` parts of equal length, in order, and at least one.
pub fn cut(ranges: &Ranges, links: usize) -> Vec<Ranges> {
    let length = ranges.bytes().div_ceil(links as u32).max(STRIPE_BYTES_MIN);
    let mut stripes = vec![Vec::new()];
    let mut room = length;
    for mut range in ranges.iter() {
        while !range.is_empty() {
            if room == 0 {
                stripes.push(Vec::new());
                room = length;
            }
            let taken = room.min(range.end - range.start);
            stripes.last_mut().expect("there is one").push(range.start..range.start + taken);
            range.start += taken;
            room -= taken;
        }
    }
    stripes.into_iter().map(Ranges::from_iter).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trees_of_any_size_load_all_links_alike() {
        let mut loads = [0; 8];
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..200 {
            deal(&cut(&Ranges::whole(random.u32(..3 * STRIPE_BYTES_MIN)), loads.len()), &mut loads);
        }
        let spread = loads.iter().max().unwrap() - loads.iter().min().unwrap();
        assert!(spread <= 2 * u64::from(STRIPE_BYTES_MIN), "{loads:?}");
    }

    #[test]
    fn stripes_hold_each_byte_once_and_in_order() {
        let ranges = Ranges::from_iter([0..300_000, 400_000..400_001, 500_000..1_300_000]);
        for links in 1..=8 {
            let stripes = cut(&ranges, links);
            assert_eq!(stripes.len(), links);
            assert_eq!(stripes.iter().map(Ranges::bytes).sum::<u32>(), ranges.bytes());
            assert_eq!(Ranges::from_iter(stripes.iter().flat_map(Ranges::iter)), ranges);
        }
        for short in [Ranges::default(), Ranges::whole(STRIPE_BYTES_MIN)] {
            assert_eq!(cut(&short, 8), [short]);
        }
    }
}

//! The packets of each kind of attack.

use fastrand::Rng;
use ridgeline_core::{Hash, KeyId, NameId, encode_segment};
use ridgeline_wire::Ask;
use ridgeline_wire::datagram::{Cut, DATAGRAM_BYTES_MIN, Item, Pass, RequestHeader};

use super::Kind;

const PAYLOAD: [u8; 1024] = [0x5a; 1024];

/// Replaces `packet` with a new one of this kind.
pub(super) fn forge(kind: Kind, rng: &mut Rng, packet: &mut Vec<u8>) {
    packet.clear();
    match kind {
        Kind::FakeRoots => fake_root(rng, packet),
        Kind::MissingNames => missing_name(rng, packet),
        _ => unreachable!("{kind:?} sends no datagrams"),
    }
}

/// A whole short segment in one fragment, so that nothing has to be put together first.
fn fake_root(rng: &mut Rng, packet: &mut Vec<u8>) {
    let payload = &PAYLOAD[..if rng.bool() { 16 } else { rng.usize(600..=PAYLOAD.len()) }];
    let path = [Hash(random(rng))];
    let segment = encode_segment(&Hash(random(rng)), &KeyId(random(rng)), path, payload);
    let cut = Cut::new(segment.len(), DATAGRAM_BYTES_MIN as u16);
    packet.extend_from_slice(&cut.header(0, rng.u16(..), rng.u64(..)));
    packet.extend_from_slice(&segment);
}

fn missing_name(rng: &mut Rng, packet: &mut Vec<u8>) {
    let (datagram_bytes, pass) = (DATAGRAM_BYTES_MIN as u16, Pass(random(rng)));
    RequestHeader { datagram_bytes, pass, receipt: rng.u16(..) }.encode(packet);
    let ask = Ask::Segment { name: NameId(random(rng)), index: 0 };
    Item { tag: rng.u64(..), fragments: u16::MAX, ask }.encode(packet);
}

fn random<const N: usize>(rng: &mut Rng) -> [u8; N] {
    let mut bytes = [0; N];
    rng.fill(&mut bytes);
    bytes
}

#[cfg(test)]
mod tests {
    use ridgeline_wire::datagram::{FromRelay, ToRelay};

    use super::*;

    #[test]
    fn forgeries_are_well_formed() {
        let (mut rng, mut packet) = (Rng::with_seed(1), Vec::new());
        for _ in 0..100 {
            forge(Kind::FakeRoots, &mut rng, &mut packet);
            assert!(matches!(FromRelay::decode(&packet), Ok((_, FromRelay::Fragment { .. }))));
            forge(Kind::MissingNames, &mut rng, &mut packet);
            assert!(matches!(ToRelay::decode(&packet), Ok(ToRelay::Request { .. })));
        }
    }
}

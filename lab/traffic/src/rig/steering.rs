//! A card's rule for steering frames, in the words of `ethtool --config-ntuple`.

use std::net::Ipv4Addr;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};

/// The most tests in a rule, as in the kernel's program. An address takes two.
const TESTS_MAX: usize = 8;

/// Cards match chosen bytes only near a frame's start: Intel's 82599 within the first 64.
const OFFSET_MAX: u32 = 62;

/// A rule for IPv4 frames with no IP options, written `FIELD=VALUE,...`. All fields must match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rule {
    /// Each has an offset in the frame, a mask, and the value of those two bytes under it.
    pub(crate) tests: [[u32; 3]; TESTS_MAX],
    count: usize,
}

impl Rule {
    /// With no tests, it matches nothing.
    pub(crate) fn is_empty(&self) -> bool {
        self.count == 0
    }

    fn add(&mut self, offset: u32, mask: u16, value: u16) -> Result<()> {
        ensure!(self.count < TESTS_MAX, "the rule has too many fields");
        self.tests[self.count] = [offset, mask.into(), value.into()];
        self.count += 1;
        Ok(())
    }

    fn add_address(&mut self, offset: u32, address: Ipv4Addr) -> Result<()> {
        self.add(offset, u16::MAX, (address.to_bits() >> 16) as u16)?;
        self.add(offset + 2, u16::MAX, address.to_bits() as u16)
    }

    fn add_field(&mut self, text: &str) -> Result<()> {
        let (field, value) = text.split_once('=').context("expected FIELD=VALUE")?;
        match field {
            "tos" => self.add(14, 0xff, value.parse::<u8>()?.into()),
            "l4proto" => self.add(22, 0xff, value.parse::<u8>()?.into()),
            "src-ip" => self.add_address(26, value.parse()?),
            "dst-ip" => self.add_address(30, value.parse()?),
            "src-port" => self.add(34, u16::MAX, value.parse()?),
            "dst-port" => self.add(36, u16::MAX, value.parse()?),
            _ => {
                let Some(offset) = field.strip_prefix("word@") else {
                    bail!(
                        "the fields are src-ip, dst-ip, src-port, dst-port, tos, l4proto and \
                         word@OFFSET"
                    );
                };
                let offset = offset.parse()?;
                ensure!(offset <= OFFSET_MAX, "a word's offset is at most {OFFSET_MAX}");
                self.add(offset, u16::MAX, value.parse()?)
            }
        }
    }
}

impl FromStr for Rule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut rule = Self::default();
        for field in text.split(',') {
            rule.add_field(field).map_err(|error| format!("in `{field}`: {error}"))?;
        }
        Ok(rule)
    }
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    #[test]
    fn each_field_is_looked_for_where_a_frame_has_it() {
        let mut frame = Vec::new();
        let ip = PacketBuilder::ethernet2([0; 6], [0; 6]).ipv4([10, 20, 0, 1], [10, 20, 0, 2], 64);
        ip.udp(7, 9).write(&mut frame, &[1, 2]).unwrap();
        let matches = |text: &str| {
            text.parse::<Rule>().unwrap().tests.iter().all(|&[offset, mask, value]| {
                let word = u16::from_be_bytes(*frame[offset as usize..].first_chunk().unwrap());
                u32::from(word) & mask == value
            })
        };
        assert!(matches("src-ip=10.20.0.1,dst-ip=10.20.0.2,src-port=7,dst-port=9,l4proto=17"));
        assert!(matches("tos=0,word@42=258"));
        for other in ["src-ip=10.20.0.2", "src-port=7,dst-port=7", "tos=8", "word@42=513"] {
            assert!(!matches(other), "{other}");
        }
        for bad in ["", "ttl=1", "tos=256", "word@63=1", &["src-ip=1.1.1.1"; 5].join(",")] {
            assert!(bad.parse::<Rule>().is_err(), "{bad}");
        }
    }
}

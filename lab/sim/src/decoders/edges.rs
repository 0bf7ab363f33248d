//! How a launcher learns the edges: the table of members that an edge sends, and the file that
//! remembers them.

use ridgeline_config::{Config, Host, LearnedEdges, Measurements};
use ridgeline_proof::testing::member;
use ridgeline_proof::{Member, Role, Table, TableChanges, codec};

use super::{Decoder, encode_each, in_file, message};
use crate::registry::CAST;

pub const ALL: &[Decoder] = &[
    Decoder { name: "members", samples: || encode_each([rows()]), feed: members },
    Decoder { name: "learned-edges", samples: learned_files, feed: learned },
    Decoder { name: "measurements", samples: || vec![MEASURED.into()], feed: measurements },
    Decoder { name: "edge-host", samples: || vec![b"[2001:db8::1]:8080".into()], feed: host },
];

/// A record of the first format, and one of the second, which has further addresses.
fn rows() -> TableChanges<Member> {
    let [plain, mut wide] = ["edge-0", "edge-1"].map(|id| {
        let address = ([192, 0, 2, 30], 7400).into();
        let mut edge = member(id, Role::Edge, address);
        (edge.addresses.udp, edge.addresses.http) = (Some(address), Some(address));
        edge
    });
    wide.addresses.ipv6 = Some("2001:db8::1".parse().expect("an address"));
    wide.addresses.outgoing = vec![[192, 0, 2, 1].into()];
    vec![(1, plain), (2, wide)]
}

fn table() -> Table<Member> {
    Table::default().merge(rows()).expect("two rows")
}

/// The edges are listed before the table is checked, since a fuzzer cannot match its hash.
fn members(bytes: &[u8]) -> bool {
    let merged = message(bytes).and_then(|rows| Table::<Member>::default().merge(rows).ok());
    let Some(sent) = merged else { return false };
    _ = LearnedEdges::new(CAST.anchor, &sent);
    let is_proved = sent.head() == table().head();
    assert_eq!(is_proved, codec::encode(&sent.changes_since(0)) == codec::encode(&rows()));
    is_proved
}

fn learned_files() -> Vec<Vec<u8>> {
    vec![toml::to_string(&LearnedEdges::new(CAST.anchor, &table())).expect("plain data").into()]
}

/// A damaged file counts as none, and never stops a launcher that has a host to start from.
fn learned(bytes: &[u8]) -> bool {
    let mut config = Config::new(CAST.anchor);
    config.edge_hosts = vec!["edges.example.com".parse().expect("a host")];
    in_file(bytes, |path| {
        config.edge_cache = Some(path.into());
        !config.known_edges().expect("it has a host").current.is_empty()
    })
}

const MEASURED: &str = "version = 1\nexpiry_unix_seconds = 1800000000\n\
    line_bytes_per_second = 12500000\n[round_trip_micros]\neu = 21000";

fn measurements(bytes: &[u8]) -> bool {
    in_file(bytes, Measurements::load).is_ok()
}

/// A host goes into requests to proxies, so it must not be able to end a line there.
fn host(bytes: &[u8]) -> bool {
    let host = str::from_utf8(bytes).ok().and_then(|text| text.parse::<Host>().ok());
    host.inspect(|host| {
        assert!(host.http().bytes().all(|byte| byte.is_ascii_graphic()));
        assert_eq!(host.to_string().parse().as_ref(), Ok(host));
    })
    .is_some()
}

//! What attackers find out: real content, and every TCP connection of their target.

use std::io::{Read, Write};
use std::net::SocketAddr::V4;
use std::net::{SocketAddrV4, TcpStream};

use anyhow::{Context, Result, bail};
use ridgeline_client::limits::TIMEOUT;
use ridgeline_client::{Client, Config};
use ridgeline_filter::census::{self, Connection};
use ridgeline_proof::limits::RUN_SEGMENTS;
use ridgeline_proof::{Name, NameId, SecretKey, segment_count};
use ridgeline_wire::frame::{self, HEADER_BYTES, Header, Kind, Request};

use super::{Plan, own, packets};

/// What forgeries are made from.
#[derive(Debug, Default)]
pub(super) struct Intel {
    pub names: Vec<NameId>,
    pub unserved: Vec<NameId>,
    /// The length of the first name, in runs. The others are taken to be as long.
    pub runs: u32,
    /// The frames in which a relay sends its first segment.
    pub answer: Vec<u8>,
    /// Well formed, so that it takes a signature check to refuse it.
    pub false_ticket: String,
}

impl Intel {
    pub fn gather(plan: &Plan) -> Result<Self> {
        let mut intel = Self {
            names: plan.names.iter().map(Name::id).collect(),
            unserved: plan.unserved.iter().map(Name::id).collect(),
            false_ticket: ridgeline_ticket::mint(&SecretKey::generate(), "bot", u64::MAX)?,
            ..Self::default()
        };
        if plan.streams.iter().any(|stream| stream.kind.needs_content()) {
            let name = plan.names.first().context("this attack needs a published name")?;
            (intel.runs, intel.answer) = sample(Config::load(&plan.config)?, name)
                .with_context(|| format!("cannot fetch {name} to imitate it"))?;
        }
        Ok(intel)
    }
}

fn sample(config: Config, name: &Name) -> Result<(u32, Vec<u8>)> {
    for edge in &config.edges {
        own(edge.udp).and(own(edge.http))?;
    }
    let edge = config.edges.first().context("the cluster has no edge")?.udp;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let length =
        runtime.block_on(async { anyhow::Ok(Client::new(config)?.open(name).await?.len()) })?;

    let (mut stream, mut ask, mut answer) =
        (TcpStream::connect_timeout(&edge, TIMEOUT)?, Vec::new(), Vec::new());
    frame::encode_hello(&[], &mut ask);
    Request::Ask(1, packets::run(name.id(), 0, 1)).encode(&mut ask);
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.write_all(&ask)?;
    loop {
        let mut encoded = [0; HEADER_BYTES];
        stream.read_exact(&mut encoded)?;
        let header = Header::decode(encoded)?;
        match header.kind {
            Kind::Alive | Kind::InLine | Kind::Advice(_) => continue,
            Kind::Refused(why) => bail!(why),
            _ => answer.extend(encoded),
        }
        (&stream).take(header.length as u64).read_to_end(&mut answer)?;
        if header.kind == Kind::Data {
            return Ok((segment_count(length).div_ceil(RUN_SEGMENTS).max(1), answer));
        }
    }
}

/// The two ends of a TCP connection of the target's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Ends {
    pub peer: SocketAddrV4,
    pub target: SocketAddrV4,
}

/// The open IPv4 connections in a process's network namespace. None if the process is gone.
pub(super) fn connections(pid: u32) -> Vec<Ends> {
    let all = census::connections(&pid.to_string()).unwrap_or_default().into_iter();
    let open = all.filter_map(|Connection { local, peer, is_established }| match (local, peer) {
        (V4(target), V4(peer)) if is_established => Some(Ends { peer, target }),
        _ => None,
    });
    open.collect()
}

//! A replica for the simulation: the real one, without threads or sockets of its own.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ridgeline_control::{Identity, Link, Listener};
use ridgeline_metrics::Registry;
use ridgeline_proof::{Bulletin, Hash, Member, SignedSeating};
use tokio::sync::mpsc;

use crate::metrics::Metrics;
use crate::node::Node;
use crate::raft::Log;
use crate::raft::founding::Beginning;
use crate::replica::own_record;
use crate::serve;
use crate::state::State;

/// It runs for as long as the runtime that it was started on.
pub struct SimulatedReplica {
    node: Arc<Node>,
    /// Takes the links for its control port.
    pub control: mpsc::Sender<Link>,
    /// Takes the links for its publish port.
    pub publish: mpsc::Sender<Link>,
}

impl SimulatedReplica {
    /// Starts on the current runtime. `seating` and `permit` are as in [`crate::Settings`].
    pub fn start(
        identity: Identity,
        data_dir: &Path,
        seeds: Vec<Member>,
        seating: Option<SignedSeating>,
        permit: PathBuf,
    ) -> io::Result<Self> {
        let (me, metrics) = (own_record(&identity)?, Metrics::register(&mut Registry::default()));
        let (log, state) = (Log::open(data_dir)?, State::open(data_dir, *identity.anchor())?);
        let node = Arc::new(Node::new(identity, me, log, state, metrics, Default::default())?);
        let beginning = Beginning { seeds, seating, permit: Some(permit) };
        beginning.introduce(&node)?;
        let [(control, members_port), (publish, public_port)] =
            [(); 2].map(|()| Listener::simulated(node.me.addresses.control));
        tokio::spawn(serve::control(node.clone(), members_port));
        tokio::spawn(serve::publish(node.clone(), public_port));
        tokio::spawn(node.clone().run(beginning));
        Ok(Self { node, control, publish })
    }

    /// As [`crate::Replica::health`]. Call it on the replica's runtime, whose clock it reads.
    pub fn health(&self) -> Result<(), String> {
        self.node.health()
    }

    /// As [`crate::Replica::failure`].
    pub fn failure(&self) -> Option<String> {
        self.node.failure()
    }

    /// The term that it believes it leads.
    pub fn leads(&self) -> Option<u64> {
        let report = self.node.joined()?.report();
        report.state.is_leader().then_some(report.current_term)
    }

    /// Its vote, log and voters, for a trace.
    pub fn describe(&self) -> String {
        let (log, memory) = (&self.node.log, &self.node.memory);
        let voters =
            self.node.joined().map(|it| it.report().membership_config.membership().clone());
        let voters = voters.map(|voters| format!("{:?}", voters.get_joint_config()));
        format!(
            "vote {}, last {}, floor {}, remembers {}, voters {}",
            or_none(log.vote()),
            or_none(log.last()),
            or_none(memory.floor()),
            memory.remembers(),
            or_none(voters),
        )
    }

    /// The sequence of the last state that it may have acknowledged.
    pub fn acknowledged(&self) -> u64 {
        self.node.announcements.acknowledged().unwrap_or(0)
    }

    /// What it has applied, confirmed or not.
    pub fn state(&self) -> Bulletin {
        self.node.state.ledger().bulletin(Hash::ZERO)
    }
}

fn or_none(value: Option<impl ToString>) -> String {
    value.map_or("none".to_owned(), |value| value.to_string())
}

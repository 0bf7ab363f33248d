//! Listens to what one node puts on a link. A player's own verification would hide a relay that
//! forwards forgeries, so a witness asks as a player or a child relay does and believes nothing.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use ridgeline_config::Edge;
use ridgeline_control::{Credential, Identity};
use ridgeline_proof::{Addresses, Label, Member, Name, Role, SecretKey};
use ridgeline_wire::{Ask, Refusal, Span};

use crate::history::{Failure, What};
use crate::scene::Scene;
use crate::wire::line::{Line, Reply};
use crate::wire::verify::examine;

pub struct Witness {
    scene: Arc<Scene>,
    pub node: Label,
    pub role: Role,
    line: Line,
}

impl Witness {
    /// Asks as a player does.
    pub async fn of_edge(scene: &Arc<Scene>, edge: &Edge) -> Result<Arc<Self>> {
        let line = Line::new(edge.udp, None, scene.ask_patience);
        Ok(Arc::new(Self { scene: scene.clone(), node: edge.id.clone(), role: Role::Edge, line }))
    }

    /// Asks a cache, as a player does.
    pub fn of_cache(scene: &Arc<Scene>, address: SocketAddr) -> Result<Self> {
        let line = Line::new(address, None, scene.ask_patience);
        Ok(Self { scene: scene.clone(), node: "cache".parse()?, role: Role::Edge, line })
    }

    /// Asks as [`child_of`] the node does.
    pub async fn of(scene: &Arc<Scene>, node: &Member, host: IpAddr) -> Result<Arc<Self>> {
        if let Some(edge) = Edge::of(node) {
            return Self::of_edge(scene, &edge).await;
        }
        let identity = child_of(scene, node, host)?;
        let udp = node.addresses.udp.context("a registry has no data port")?;
        let line = Line::new(udp, Some((identity, node.clone())), scene.ask_patience);
        Ok(Arc::new(Self { scene: scene.clone(), node: node.id.clone(), role: node.role, line }))
    }

    /// Asks, and records each segment that arrives, if it is of one of the run's names. Those of an
    /// answer that breaks off count too.
    pub async fn ask(&self, ask: Ask) -> Reply {
        let start = self.scene.recorder.now();
        let (answer, ending) = self.line.ask(ask).await;
        if let Ask::Run { name: id, span } = ask
            && let Some(name) = self.scene.name_of(&id)
        {
            let bound = |key| self.scene.binding(id, key);
            let served = (ending.is_ok() || !answer.payloads.is_empty())
                .then(|| examine(span.indexes(), &answer.head, &answer.payloads, bound));
            let failure = ending.err().map(|refusal| match refusal {
                Refusal::NotFound => Failure::NotFound,
                Refusal::Revoked => Failure::Revoked,
                _ => Failure::Unavailable,
            });
            let answers = served.into_iter().flatten().map(Ok).chain(failure.map(Err));
            for (index, answer) in span.indexes().zip(answers) {
                let (node, name) = (self.node.clone(), name.clone());
                self.scene.recorder.record(start, What::Probe { node, name, index, answer });
            }
        }
        ending.map(|()| answer)
    }

    pub async fn segment(&self, name: &Name, index: u32) -> Reply {
        self.ask(Ask::Run { name: name.id(), span: Span::starting(index..index + 1) }).await
    }
}

/// A child relay of `node` that calls from `host`, which must be a member's. It is in no member table,
/// so nobody picks it as a parent.
pub fn child_of(scene: &Scene, node: &Member, host: IpAddr) -> Result<Identity> {
    let role = if node.role == Role::Core { Role::Edge } else { Role::Core };
    let addresses = Addresses { control: (host, 1).into(), ..node.addresses.clone() };
    let secret = SecretKey::generate();
    let (id, key) = ("witness".parse()?, secret.public());
    let child = Member { id, role, key, group: None, addresses, ..node.clone() };
    let credential = Credential::Node(scene.config.root_key()?.sign(&child));
    Ok(Identity::new(scene.config.anchor, secret, credential)?)
}

//! A player that uses Ridgeline's own client, and so verifies all that it gets.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Result, ensure};
pub use ridgeline_client::Via;
use ridgeline_client::{Client, Config};
use ridgeline_proof::SecretKey;
use ridgeline_ticket as ticket;

use crate::limits::STALL_MAX;
use crate::load::{Check, Player, Players};
use crate::rig;
use crate::stage::Stage;

/// How the players differ from the client's defaults.
#[derive(Clone, Copy, Debug)]
pub struct Habits {
    /// Their only transport, so that a fallback cannot flatter a measurement.
    pub via: Via,
    /// How many of them share each address.
    pub per_address: usize,
    /// Whether each has a ticket under [`login_key`].
    pub tickets: bool,
    /// Whether they stay off the last edge, whose credentials an attacker holds.
    pub spare_last_edge: bool,
    /// Whether each knows every edge, and so can leave one that fails. Otherwise it knows one.
    pub all_edges: bool,
    /// How long a download may go without a byte.
    pub patience: Duration,
}

impl Default for Habits {
    fn default() -> Self {
        Self {
            via: Via::Direct,
            per_address: 1,
            tickets: false,
            spare_last_edge: false,
            all_edges: false,
            patience: STALL_MAX,
        }
    }
}

/// The key of this process's make-believe login service.
pub fn login_key() -> &'static SecretKey {
    static KEY: LazyLock<SecretKey> = LazyLock::new(SecretKey::generate);
    &KEY
}

/// Players with a client each, dealt out over the stage's edges.
pub fn players(stage: &Stage, habits: Habits) -> Result<Players<Client>> {
    let mut common = Config::of(stage.cluster.config())?;
    (common.via, common.timeout) = (Some(habits.via), habits.patience);
    if habits.spare_last_edge {
        let last = stage.cluster.nodes().iter().rfind(|node| node.http.is_some());
        common.edges.retain(|edge| Some(edge.http) != last.and_then(|node| node.http));
        ensure!(!common.edges.is_empty(), "a dishonest child needs a core with two edges or more");
    }
    let edges = std::mem::take(&mut common.edges);
    Ok(Arc::new(move |number| {
        let (mut config, edge) = (common.clone(), &edges[number % edges.len()]);
        config.source = Some(rig::player_address(edge.http.ip(), number / habits.per_address));
        config.edges = if habits.all_edges { edges.clone() } else { vec![edge.clone()] };
        if habits.tickets {
            config.ticket = ticket::mint(login_key(), &number.to_string(), u64::MAX)?.into();
        }
        Ok(Client::new(config)?)
    }))
}

impl Player for Client {
    async fn download(&mut self, check: &mut Check<'_>) -> Result<()> {
        let mut reader = match check.offset() {
            0 => self.get(check.name()).await?,
            offset => self.open(check.name()).await?.read(offset..)?,
        };
        while let Some(chunk) = reader.next().await? {
            check.take(&chunk.bytes)?;
        }
        Ok(())
    }
}

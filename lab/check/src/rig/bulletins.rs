//! Asks the replicas themselves for bulletins. A false one reaches a player only if a core and an edge
//! happen to pass it on, so players alone seldom show it.

use anyhow::{Context, Result};
use futures_util::future::join_all;
use ridgeline_control::{Purpose, dial, within};
use ridgeline_proof::{Hash, KeyId, Member, Nonce, Role, Tables, Time, random_bytes};
use ridgeline_wire::follow::{RoundReply, RoundRequest};

use super::Rig;
use crate::clients::witness::child_of;
use crate::judge::Promise;

impl Rig {
    /// Requires that no replica signs a bulletin without the revocation of `key`, which must have been
    /// acknowledged longer ago than a local bulletin may be old. One that is cut off signs none.
    pub async fn audit_bulletins(&self, key: KeyId) -> Result<()> {
        let members = self.scene.config.members()?;
        let replicas = members.iter().filter(|member| member.role == Role::Registry);
        join_all(replicas.map(async |replica| {
            if let Ok(is_revoked) = self.shows_revoked(&self.network.behind(replica), key).await {
                let goal = format!("{}'s bulletin has a revocation of 10 s ago", replica.id);
                self.scene.require(Promise::P4, &goal, is_revoked);
            }
        }))
        .await;
        Ok(())
    }

    /// It calls from the replica's own host, which no cut parts from it.
    async fn shows_revoked(&self, replica: &Member, key: KeyId) -> Result<bool> {
        let (scene, address) = (&self.scene, replica.addresses.control);
        let core = child_of(scene, replica, address.ip())?;
        let nonce = Nonce { value: Hash(random_bytes()), drawn: Time::now() };
        let request =
            RoundRequest { nonce: nonce.value, have: Tables::default().head(), urgent: true };
        let call = async { dial(&core, address, Purpose::LocalRounds).await?.call(&request).await };
        let reply: RoundReply = within(scene.ask_patience, call).await?;
        let round = reply.ok().context("it signs nothing")?;
        let confirmed = round.attestation.check_local(&scene.config.anchor, &nonce)?;
        let tables = Tables::default().apply(round.changes, &confirmed.bulletin().tables)?;
        Ok(tables.is_revoked(key) || confirmed.revoked_keys().any(|revoked| revoked == key))
    }
}

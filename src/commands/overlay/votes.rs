//! Waits until expelled replicas have lost their votes.
//!
//! That is a later change than their expulsion, and needs a majority of the voters before it. So
//! stopping such a replica sooner could leave the registry without a leader.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use ridgeline_overlay::Operator;
use ridgeline_proof::{Label, Member, Role};
use ridgeline_registry_client::Error;

use crate::context::Context;
use crate::exit::Exit;
use crate::submit::Delivery;

/// Enough for a change of leader and two commits, however far apart the replicas are.
const PATIENCE: Duration = Duration::from_secs(20);

const PAUSE: Duration = Duration::from_millis(100);

/// How long the registry has to name its voters.
const VOTERS_TIME_MAX: Duration = Duration::from_secs(6);

/// The replicas that vote. None if the registry cannot be asked.
pub fn voters(context: &Context) -> Result<Vec<Label>> {
    let client = crate::registry::as_operator(context.config()?)?.with_patience(VOTERS_TIME_MAX);
    context.block_on(async { Ok(client.voters().await.unwrap_or_default()) })
}

/// The registry's only voter, if it says that it has just one.
pub fn sole_voter(context: &Context) -> Result<Option<Label>> {
    if context.config()?.outbox.is_some() {
        return Ok(None);
    }
    let mut voters = voters(context)?;
    Ok(voters.pop().filter(|_| voters.is_empty()))
}

/// `members` are the records that were just sent.
pub fn await_expulsions(
    operator: &Operator,
    members: &[Member],
    sent: &Delivery,
    context: &Context,
) -> Result<()> {
    if sent.parcel.is_some() {
        return Ok(());
    }
    let expelled = members.iter().filter(|it| it.role == Role::Registry && it.is_expelled());
    let mut voting = Vec::from_iter(expelled.map(|it| it.id.clone()));
    let (client, began) = (crate::registry::as_operator(context.config()?)?, Instant::now());
    context.block_on(async {
        while let Some(id) = voting.first() {
            if began.elapsed() > PATIENCE {
                return Err(Exit::Unavailable.because(anyhow!(
                    "the registry has the expulsion of {id}, which still votes until most of the \
                     other replicas answer. Unless it is stolen, keep it running; start or expel \
                     those that are down, and run `overlay sync`"
                )));
            }
            match client.voters().await {
                Ok(voters) => voting.retain(|id| voters.contains(id)),
                Err(Error::Unavailable { .. }) => {}
                Err(error) => return Err(crate::registry::failed(error)),
            }
            tokio::time::sleep(PAUSE).await;
        }
        Ok(())
    })?;
    if members.iter().any(|member| member.role == Role::Registry) {
        super::seats::note_pending(operator, context);
    }
    Ok(())
}

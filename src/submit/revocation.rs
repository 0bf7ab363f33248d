//! A revocation goes to the registry and to every witness at once. Most seats can acknowledge it, or two
//! witnesses that have each seen enough of the others store it. One alone might be stolen, and have dropped it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, anyhow};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ridgeline_config::Config;
use ridgeline_proof::{Revocation, Signed};
use ridgeline_registry_client::{Error, RegistryClient, Witnessed, tell_witness};
use tokio::time::{sleep, timeout};

use crate::exit::Exit;
use crate::registry::failed;

/// Once one side has answered, how long the other still has.
const GRACE: Duration = Duration::from_secs(3);

/// The pause before a witness that could not acknowledge is asked again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// The witnesses that must say that a revocation is acknowledged.
const ACKNOWLEDGERS: usize = 2;

/// Who has acknowledged a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Acknowledged {
    ByRegistry,
    /// The registry logs it as soon as it has a leader.
    ByWitnesses,
}

/// The publish ports of the origins that are witnesses, as far as these settings know.
pub fn witnessing_origins(config: &Config) -> Vec<SocketAddr> {
    // A file that cannot be read must not stop a revocation.
    let seating = config.seating().ok().flatten();
    seating
        .iter()
        .flat_map(|seating| &seating.origins)
        .filter_map(|origin| origin.publish)
        .collect()
}

pub async fn deliver(
    client: &RegistryClient,
    origins: &[SocketAddr],
    revocation: &Signed<Revocation>,
) -> Result<Acknowledged> {
    let holders = Cell::new(0);
    let acknowledgers = RefCell::new(BTreeSet::new());
    let needed = ACKNOWLEDGERS.min(client.replicas().len() + origins.len());
    let tell = async |address: &SocketAddr| {
        let mut holds = false;
        loop {
            match tell_witness(client.identity(), *address, revocation).await {
                Ok((_, Witnessed::Refused)) => {}
                Ok((key, answer)) => {
                    if !std::mem::replace(&mut holds, true) {
                        holders.set(holders.get() + 1);
                    }
                    if answer == Witnessed::Acknowledged {
                        acknowledgers.borrow_mut().insert(key);
                    }
                    if acknowledgers.borrow().len() >= needed {
                        return;
                    }
                }
                Err(error) => tracing::debug!("the witness at {address}: {error}"),
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    let mut witnesses =
        FuturesUnordered::from_iter(client.replicas().iter().chain(origins).map(tell));
    let mut registry = pin!(client.revoke(revocation.clone()));
    let error = tokio::select! {
        biased;
        outcome = &mut registry => match outcome {
            Err(error @ Error::Unavailable { .. }) => error,
            // A stolen leader could say either, and drop it.
            outcome => {
                let grace = if origins.is_empty() { Duration::ZERO } else { GRACE };
                return match (outcome, timeout(grace, witnesses.next()).await) {
                    (Ok(()), _) => Ok(Acknowledged::ByRegistry),
                    (Err(_), Ok(Some(()))) => Ok(Acknowledged::ByWitnesses),
                    (Err(refusal), _) => Err(failed(refusal)),
                };
            }
        },
        Some(()) = witnesses.next() => {
            let others = async { while witnesses.next().await.is_some() {} };
            let mut logged = pin!(timeout(GRACE, registry));
            let logged = tokio::select! {
                logged = &mut logged => logged,
                () = others => logged.await,
            };
            return Ok(match logged {
                Ok(Ok(())) => Acknowledged::ByRegistry,
                _ => Acknowledged::ByWitnesses,
            });
        }
    };
    Err(match holders.get() {
        0 => failed(error),
        holders => Exit::Unavailable.because(anyhow!(
            "the revocation is not acknowledged: only {holders} of the witnesses have taken it. Edges \
             that hear from those stop serving the key, but others may not. Run this again once more \
             replicas or origins are up ({error})"
        )),
    })
}

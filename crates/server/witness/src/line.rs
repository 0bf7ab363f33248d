//! A link to another witness that carries many calls at once, and is opened whenever it is needed.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use parking_lot::Mutex;
use ridgeline_control::{Identity, LinkError, Purpose, dial, patience};
use ridgeline_proof::PublicKey;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::timeout;

use crate::limits::{CALL_STALL_MAX, CALLS_MAX, LINK_IDLE_MAX, REDIAL_PAUSE};
use crate::message::{Reply, Request};

type Call = (Request, oneshot::Sender<Reply>);

pub(crate) struct Line(mpsc::Sender<Call>);

impl Line {
    pub fn open(identity: Identity, address: SocketAddr, key: PublicKey) -> Self {
        let (line, mut calls) = mpsc::channel(CALLS_MAX);
        tokio::spawn(async move {
            if let Err(error) = carry(&identity, address, key, &mut calls).await {
                tracing::debug!("the witness at {address}: {error}");
                let refuse = async { while calls.recv().await.is_some() {} };
                let _ = timeout(REDIAL_PAUSE, refuse).await;
            }
        });
        Self(line)
    }

    pub fn has_ended(&self) -> bool {
        self.0.is_closed()
    }

    /// The request is sent even if nobody waits for its reply.
    pub fn call(&self, request: Request) -> oneshot::Receiver<Reply> {
        let (caller, reply) = oneshot::channel();
        // On a full or failed line the call is dropped, which tells the caller.
        let _ = self.0.try_send((request, caller));
        reply
    }
}

async fn carry(
    identity: &Identity,
    address: SocketAddr,
    key: PublicKey,
    calls: &mut mpsc::Receiver<Call>,
) -> Result<(), LinkError> {
    let link = dial(identity, address, Purpose::Witness).await?;
    if link.peer().member().is_none_or(|peer| peer.key != key) {
        return Err(LinkError::Stranger);
    }
    let stall = patience(CALL_STALL_MAX, link.round_trip());
    let level = link.level();
    let meter = link.meter();
    let (mut reader, mut writer) = link.split();
    let callers = Mutex::new(BTreeMap::<u64, oneshot::Sender<Reply>>::new());
    let sent = Notify::new();
    let write = async {
        for number in 0_u64.. {
            let Ok(Some((mut request, caller))) = timeout(LINK_IDLE_MAX, calls.recv()).await else {
                break;
            };
            if callers.lock().len() < CALLS_MAX {
                callers.lock().insert(number, caller);
                sent.notify_one();
                request.want = request.want.at_level(level);
                writer.send(&(number, request)).await?;
            }
        }
        Ok(())
    };
    let read = async {
        loop {
            if callers.lock().is_empty() {
                tokio::select! {
                    biased;
                    () = sent.notified() => continue,
                    length = reader.next_length() => length?,
                };
            }
            let (number, reply) = meter.while_moving(stall, reader.recv::<(u64, Reply)>()).await?;
            let caller = callers.lock().remove(&number).ok_or(LinkError::Malformed)?;
            // It may have had enough replies already.
            let _ = caller.send(reply);
        }
    };
    tokio::select! {
        biased;
        ended = write => ended,
        ended = read => ended,
    }
}

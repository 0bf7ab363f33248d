//! Which mirrors may be asked for a file.
//!
//! An edge refuses what is retired or paid for, and a mirror cannot know. So one is asked only while
//! bulletins within their leases show the operator's list and the name's binding, and only for a name that
//! needs no ticket. In any doubt edges are asked, and their refusals end the download as ever. Nothing here
//! waits for an edge or blames one.

mod lookup;
mod published;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use ridgeline_proof::{Confirmed, Hash, KeyId, MirrorUrl, Mirrors, Name, PublicAccount, Time, lab};
use ridgeline_wire::{Ask, Refusal};
use tokio::time::{sleep, timeout};

use self::lookup::Lookup;
pub(crate) use self::published::Published;
use crate::choice::Claim;
use crate::client::Shared;
use crate::effort::Effort;
use crate::error::Fault;
use crate::inquiry::{Question, check_account, lease_clock};
use crate::limits::{OBSERVE_EVERY, OTHER_EDGE_WITHIN};
use crate::link::{EdgeLink, Proxies, Site};
use crate::{Client, Error, File};

/// The mirrors that may be asked for one file.
#[derive(Clone, Debug)]
pub(crate) struct Offer {
    /// It has others too.
    pub list: Mirrors,
    /// The one that is asked before edges.
    pub first: Option<MirrorUrl>,
    /// This launcher's lot, from 0 to 99.
    pub draw: u8,
}

#[derive(Debug)]
pub(crate) struct Mirroring {
    draw: u8,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    list: Mirrors,
    /// The root of the table of keys that has it, and the end of the last lease that showed that root.
    table: Option<Hash>,
    until: Time,
    /// The edges that have said, with no proof, that there is none.
    denials: u32,
    lookup: Lookup,
    /// The accounts of keys' publishers, which say what is paid for. They are kept as long as that root, since
    /// a folder can be made paid only after an order that changes it.
    accounts: HashMap<KeyId, (Option<PublicAccount>, Lookup)>,
}

impl Default for Mirroring {
    fn default() -> Self {
        Self { draw: fastrand::u8(..100), known: Mutex::default() }
    }
}

impl Known {
    /// Takes the answer about the list, if it has come.
    fn hear(&mut self, shared: &Shared) {
        let Some((answer, bulletin)) = self.lookup.answer() else { return };
        let keys = &bulletin.bulletin().tables.keys;
        let (list, denials) = match answer {
            Ok(bytes) => match Mirrors::check(&bytes, keys, &shared.config.anchor) {
                Ok(list) => (list, 0),
                Err(_) => return,
            },
            Err(Fault::Refused(Refusal::NotFound)) => {
                let earlier = if self.table == Some(keys.root) { self.denials } else { 0 };
                (Mirrors::default(), earlier + 1)
            }
            Err(_) => return,
        };
        if list != self.list {
            tracing::debug!(?list, "the mirrors have changed");
        }
        if self.table != Some(keys.root) {
            self.accounts.clear();
        }
        (self.list, self.denials) = (list, denials);
        (self.table, self.until) = (Some(keys.root), bulletin.lease_end());
    }

    /// Whether the list is that of this bulletin.
    fn follow(&mut self, shared: &Shared, bulletin: &Confirmed) -> bool {
        self.hear(shared);
        let is_current = self.table == Some(bulletin.bulletin().tables.keys.root)
            || (lab::planted("mirrors-never-leave") && !self.list.is_empty());
        if is_current {
            self.until = self.until.max(bulletin.lease_end());
        }
        is_current
    }

    /// Whether the file is known to need no ticket.
    fn is_free(&mut self, file: &File, bulletin: &Arc<Confirmed>) -> Option<bool> {
        let (key, name) = (file.bound.key, &file.bound.name);
        let (account, lookup) = self.accounts.entry(key).or_default();
        if let Some((Ok(bytes), bulletin)) = lookup.answer() {
            *account = check_account(&bytes, &name.publisher(), &bulletin).ok();
        }
        if account.is_none() {
            let table = bulletin.bulletin().tables.publishers.root;
            lookup.repeat(&file.shared, Ask::PublicAccount { key, table }, bulletin);
        }
        account.as_ref().map(|account| !account.covers(name))
    }
}

fn ask_for_list(bulletin: &Confirmed) -> Ask {
    Ask::Key { key: Mirrors::ROW, table: bulletin.bulletin().tables.keys.root }
}

impl Mirroring {
    /// Asks for the list on a link that is about to be asked for a binding, so that it costs no round trip.
    pub fn ask_early(&self, shared: &Shared, link: &Arc<EdgeLink>, bulletin: &Arc<Confirmed>) {
        let known = &mut *self.known.lock();
        if shared.config.use_mirrors && !known.follow(shared, bulletin) && known.lookup.is_due() {
            known.lookup.put(link, ask_for_list(bulletin), bulletin);
        }
    }

    /// Whether the last list had this launcher ask a mirror first for `name`.
    pub fn has_first(&self, shared: &Shared, name: &Name) -> bool {
        let known = &mut *self.known.lock();
        known.hear(shared);
        self.first(shared, &known.list, name).is_some()
    }

    /// Waits a moment for the publisher's account, if a mirror would then come first.
    pub async fn prepare(&self, file: &File) {
        let shared = &file.shared;
        let is_ready = || {
            let Some(bulletin) = shared.bulletins.latest(Time::ZERO) else { return true };
            let known = &mut *self.known.lock();
            known.is_free(file, &bulletin).is_some()
                || known.accounts[&file.bound.key].1.has_failed()
        };
        if self.has_first(shared, &file.bound.name) {
            let ready = async {
                while !is_ready() {
                    sleep(OBSERVE_EVERY).await;
                }
            };
            let _ = timeout(OTHER_EDGE_WITHIN, ready).await;
        }
    }

    /// What may be asked now. Whatever is missing for that is asked of edges, for a later call.
    pub fn offer(&self, file: &File) -> Option<Offer> {
        let (shared, name) = (&file.shared, &file.bound.name);
        let bulletin = shared.bulletins.latest(Time::ZERO).filter(|_| shared.config.use_mirrors)?;
        let known = &mut *self.known.lock();
        let is_current = known.follow(shared, &bulletin);
        // One edge's denial is enough until a mirror would help.
        if !is_current || (known.denials == 1 && shared.edges.are_wanting()) {
            known.lookup.repeat(shared, ask_for_list(&bulletin), &bulletin);
        }
        let may_ask = known.list.carry(name)
            && lease_clock() < known.until
            && !file.key.is_revoked()
            && known.is_free(file, &bulletin) == Some(true)
            && file.published.holds(file, &bulletin);
        let first = || self.first(shared, &known.list, name);
        may_ask.then(|| Offer { list: known.list.clone(), first: first(), draw: self.draw })
    }

    fn first(&self, shared: &Shared, list: &Mirrors, name: &Name) -> Option<MirrorUrl> {
        let chosen =
            list.of_name(name).find(|it| Some(&it.url) == shared.config.first_mirror.as_ref());
        Some(chosen.or_else(|| list.first_for(name, self.draw))?.url.clone())
    }
}

impl Client {
    /// The mirrors that are in force, as of some moment after the call began.
    pub async fn mirrors(&self) -> Result<Mirrors, Error> {
        let effort = &mut Effort::new(&self.0);
        effort.denial = Claim::HarmlessDenial;
        let found = effort.inquire(Question::Mirrors, effort.called, |bytes, bulletin| {
            Ok(Mirrors::check(bytes, &bulletin.bulletin().tables.keys, &self.0.config.anchor)?)
        });
        match found.await {
            Err(Error::NotFound(_)) => Ok(Mirrors::default()),
            found => found,
        }
    }

    /// Reaches an edge through a mirror, as a download would. Gives the edge's JSON, which has its id as
    /// `edge`, and as `mirror` the URL that it takes the caller for. Nothing proves it.
    pub async fn check_mirror(&self, url: &MirrorUrl) -> io::Result<Bytes> {
        let config = &self.0.config;
        let proxies = Proxies::new(config.proxy.as_deref()).map_err(io::Error::other)?;
        let site = Site::new(config, (0, url), &proxies, None);
        let unanswered = |_| io::Error::new(io::ErrorKind::TimedOut, Fault::Silent);
        timeout(config.timeout, site.check()).await.map_err(unanswered)?
    }
}

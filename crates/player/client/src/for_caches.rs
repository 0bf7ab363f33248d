//! What a cache needs of a client, beyond what a launcher does. It is proved by the same code.

use std::sync::Arc;

use bytes::Bytes;
use ridgeline_proof::catalogue::withdrawals::ShortId;
use ridgeline_proof::catalogue::{Entry, EntryProof};
use ridgeline_proof::{
    BoundFile, Confirmed, GrantedKey, Hash, Invalid, KeyId, NameId, PublicAccount, Time, codec,
};
use ridgeline_ticket::Held;
use ridgeline_wire::{Ask, WITHDRAWN_PER_PAGE};

use crate::choice::{Claim, Stripe, Want};
use crate::effort::{Effort, Timing};
use crate::inquiry::{Question, check_account, lease_clock};
use crate::limits::RENEW_AFTER;
use crate::link::EdgeLink;
use crate::{Client, Error, File, Reader};

/// What the registry says of a key.
#[derive(Clone, Debug)]
pub enum KeyLease {
    /// It may be used.
    Valid {
        /// The key.
        granted: GrantedKey,
        /// The lease's end, on the clock of [`Time::counting_pauses`].
        until: Time,
    },
    /// It is revoked.
    Revoked,
}

/// A bulletin from before this time is due for renewal.
fn recently() -> Time {
    lease_clock().checked_sub(RENEW_AFTER).unwrap_or(Time::ZERO)
}

/// A bulletin that is a few seconds old at most. Any new edges that it shows are learned in the background.
pub async fn bulletin(client: &Client) -> Result<Arc<Confirmed>, Error> {
    let bulletin = Effort::new(&client.0).bulletin(recently()).await?;
    client.0.learn_edges();
    Ok(bulletin)
}

/// A key's standing under such a bulletin.
pub async fn lease(client: &Client, key: KeyId) -> Result<KeyLease, Error> {
    let key = client.0.keys.get(key);
    key.refresh(&mut Effort::new(&client.0), recently()).await?;
    Ok(key.lease().expect("it has just been proved"))
}

/// How hard to try for a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// One edge's denial ends it, so that a false name costs one ask.
    Quick,
    /// A denial needs a new bulletin and a second edge.
    Thorough,
}

/// The account of a key's publisher under such a bulletin, and the root of the table that it is in.
pub async fn account(client: &Client, key: &GrantedKey) -> Result<(PublicAccount, Hash), Error> {
    let effort = &mut Effort::new(&client.0);
    let found = effort.inquire(Question::Account(key.id()), recently(), |bytes, bulletin| {
        let root = bulletin.bulletin().tables.publishers.root;
        Ok((check_account(bytes, key.publisher(), bulletin)?, root))
    });
    found.await
}

/// The names that one edge says it has lately seen withdrawn. `None` if it does not tell.
pub async fn lately_withdrawn(client: &Client) -> Option<Vec<ShortId>> {
    let effort = Effort::new(&client.0);
    let mut names = Vec::new();
    for page in 0..=u8::MAX {
        let ask =
            |link: Arc<EdgeLink>| async move { link.ask(Ask::Withdrawn { page }).part().await };
        let (_, answer) = effort.race(Timing::ByLink, ask).await.ok()?;
        let listed: Vec<ShortId> = codec::decode(&answer.ok()?).ok()?;
        names.extend(&listed);
        if listed.len() < WITHDRAWN_PER_PAGE {
            break;
        }
    }
    Some(names)
}

/// Whether an edge has lately proved that the name was published and then withdrawn.
pub fn was_withdrawn(client: &Client, name: NameId) -> bool {
    client.0.withdrawals.contains(&name)
}

/// Gives `client` the edges that `teacher` has learned.
pub fn share_edges(teacher: &Client, client: &Client) {
    if let Ok(table) = teacher.0.members.try_lock()
        && table.head().rows > 0
    {
        client.0.use_edges(&table);
    }
}

/// Has `client` fetch with a ticket that a player has lent.
pub fn use_ticket(client: &Client, ticket: Held) {
    client.0.replace_ticket(ticket);
}

/// The same open file, to be read by another client of the same overlay.
pub fn move_to(client: &Client, file: &File) -> File {
    let mut file = file.clone();
    file.key = client.0.keys.get(file.bound.key);
    file.shared = client.0.clone();
    file.successor = Arc::default();
    file
}

/// Like [`Client::open_optional`], for one who has only the name's hash.
pub async fn open(client: &Client, id: NameId, search: Search) -> Result<File, Error> {
    let shared = &client.0;
    let effort = &mut Effort::new(shared);
    effort.denial = Claim::HarmlessDenial;
    effort.takes_first_denial = search == Search::Quick;
    effort.want = Want::Record(Some(Stripe::of(&id, 0)));
    let found = effort.inquire(Question::Hashed(id), Time::ZERO, |bytes, bulletin| {
        let entry: Entry = codec::decode(&codec::decode::<EntryProof>(bytes)?.entry)?;
        let name = entry.name().filter(|name| name.id() == id).ok_or(Invalid::BadPath)?;
        File::prove(shared, name, bytes, bulletin, None)
    });
    let mut file = found.await?;
    file.voucher = effort.answered_by;
    Client::admit(&mut file, effort).await?;
    Ok(file)
}

/// An open file's binding, as a relay holds it.
pub fn bound(file: &File) -> &Arc<BoundFile> {
    &file.bound
}

/// The encoded proof of the run that the reader's last chunk came from.
pub fn proof(reader: &Reader) -> Option<Bytes> {
    Some(reader.proof()?.encoded().clone())
}

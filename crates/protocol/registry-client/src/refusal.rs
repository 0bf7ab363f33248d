//! Why a request failed.

use std::time::Duration;

use ridgeline_proof::{KeyId, Label, MirrorUrl, Name};
use serde::{Deserialize, Serialize};

use crate::Usage;

/// The failure of a [`crate::RegistryClient`] call.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The registry said no, and changed nothing.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// No leader answered in time. A change may or may not have taken effect.
    #[error("the registry {} ({cause}); try again", describe_wait(*.waited))]
    Unavailable {
        /// How long the client tried.
        waited: Duration,
        /// What went wrong last.
        cause: String,
    },
    /// The reply does not fit the request.
    #[error("the registry's reply does not fit the request; is it another version?")]
    Unexpected,
    /// The change was not sent. See [`crate::RegistryClient::with_outbox`].
    #[error(
        "nothing was changed: these settings have an `outbox`, and only accounts, keys, nodes and \
         mirrors can wait there. To make this change now, use settings without it"
    )]
    Outbox,
    /// A backup could not be written.
    #[error("cannot write the backup: {0}")]
    Write(std::io::Error),
}

/// Why the registry said no. New variants go at the end.
#[derive(
    Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error, strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's message describes it")]
pub enum Refusal {
    #[error("this credential may not do that")]
    Forbidden,
    #[error("the request is malformed or too large")]
    Malformed,
    #[error("the record is not signed by anyone who may sign it")]
    BadSignature,
    #[error("key {0} is revoked")]
    KeyRevoked(KeyId),
    #[error("there is no key {0}")]
    UnknownKey(KeyId),
    #[error("key {0} already belongs to another publisher")]
    KeyTaken(KeyId),
    #[error("there is no publisher {0}")]
    UnknownPublisher(Label),
    #[error("{0} is not published")]
    UnknownName(Name),
    #[error(
        "{id} already has another record with serial {serial}; a new one needs a higher serial"
    )]
    OldSerial { id: Label, serial: u64 },
    #[error("{0} cannot change its role or origin group; add a node with a new id")]
    RoleFixed(Label),
    #[error("{0} has live or held names in its origin group, so it cannot move to another")]
    GroupInUse(Label),
    #[error("{0} is the last active registry replica")]
    LastReplica(Label),
    #[error("the table is full")]
    TableFull,
    #[error("{0} is already bound to other content, and a name never changes")]
    Conflict(Name),
    #[error("{0} cannot be both a channel and a published name, even if one was deleted")]
    ChannelClash(Name),
    #[error("{name} cannot be retired while channel {channel} points to it")]
    InUse { name: Name, channel: Name },
    #[error("{name} is a file of the release {release}; retire the release")]
    PartOfRelease { name: Name, release: Name },
    #[error("{channel} cannot point to {release}, which is another publisher's")]
    ForeignRelease { channel: Name, release: Name },
    #[error("{publisher} has {limit} channels, and can have no more; `channel delete` frees one")]
    TooManyChannels { publisher: Label, limit: usize },
    #[error("the upload was aborted; start a new one")]
    Aborted,
    #[error(
        "the receipts are too old, or from before an election or an origin's restart; get new ones"
    )]
    StaleReceipts,
    #[error("the commit has {valid} valid receipts and needs {needed}")]
    TooFewReceipts { valid: usize, needed: usize },
    #[error(
        "{publisher} would have {} names and {} bytes, and this key's quota is {} names and {} bytes",
        wanted.names, wanted.bytes, quota.names, quota.bytes
    )]
    OverQuota { publisher: Label, wanted: Usage, quota: Usage },
    #[error(
        "{publisher} would go over the {allowance} bytes of history that this key's quota allows \
         (see `publisher list`); have the operator raise the quota"
    )]
    HistoryFull { publisher: Label, allowance: u64 },
    #[error("{0} cannot be brought back: its hold is over. Publish its source again")]
    NotHeld(Name),
    #[error("{name} cannot be freed: key {key} has signed it, and is not revoked")]
    StillSigned { name: Name, key: KeyId },
    #[error("{name} would hide a file of the channel {channel}")]
    ShadowsChannel { name: Name, channel: Name },
    #[error(
        "{channel} points to {from}, and its players may be unable to use {to}, which is of another \
         kind (release or single file) or needs a secret; if you mean it, pass --allow-kind-change"
    )]
    KindChange { channel: Name, from: Name, to: Name },
    #[error("this key is limited to names under {0}/")]
    OutsideFolder(Name),
    #[error("only the root key may do that")]
    OperatorOnly,
    #[error("a later run of this origin has announced itself")]
    OldIncarnation,
    #[error("another publish to {0} is under way, or died less than a minute ago; try again")]
    Claimed(String),
    #[error("{0} has been moved since it was read")]
    ChannelMoved(Name),
    #[error(
        "{0} has moved many times in the last minute, and its publisher's history is full; try \
         again in a minute"
    )]
    MovedTooOften(Name),
    #[error("this needs every replica of the registry to be upgraded first")]
    NotUpgraded,
    #[error("{0} has as many folders with an expiry as this key may give it")]
    TooManyExpiries(Label),
    #[error("key {0} can only add new names")]
    AddOnly(KeyId),
    #[error("{0} was deleted by `retire --now`; to serve it again all the same, pass --revive")]
    Purged(Name),
    #[error(
        "{0} is secret, and anyone could read this; add --secret, or --public if you mean it to be \
         public"
    )]
    FollowsSecret(Name),
    #[error(
        "{name} is under the secret release {release}, which would hide it; publish it beside that"
    )]
    UnderSecret { name: Name, release: Name },
    #[error(
        "{name} is served under the name of the secret release {release}, and may be left from a \
         publish without --secret; use another name, or first run `retire {release} --recursive`"
    )]
    NotAlone { name: Name, release: Name },
    #[error(
        "the registry has a later seating, number {0}, than follows from this folder's records of \
         replicas: use the latest folder"
    )]
    OldSeating(u64),
    #[error(
        "this folder has signed an era that the registry is not in. If that restore or recovery was \
         given up, delete seats-latest.toml and run `overlay sync`"
    )]
    UnusedEra,
    #[error("{0} is retired; to serve it again, run `retire {0} --undo`, or pass --revive")]
    Retired(Name),
    #[error(
        "{0} has been published too many times; use another name, or move a channel to it with \
         `channel set`"
    )]
    TooManyRuns(Name),
    #[error("this overlay takes only signed changes, which need version 0.4 or later")]
    Unsigned,
    #[error("the registry has moved on since this change was signed; try again")]
    StaleOrder,
    #[error(
        "{release} is another key's release, and a key for one folder cannot add {part} to it; use \
         that key, or one for the whole publisher"
    )]
    AnothersRelease { part: Name, release: Name },
    #[error(
        "key {key} has published a name that players would take for a part of this release; use \
         another name, or first run `retire {part}`"
    )]
    ForeignPart { part: Name, key: KeyId },
    #[error(
        "{0} needs a ticket, and this change of the account leaves it out; give it with \
         --require-ticket, or with --no-ticket"
    )]
    PaidFolderLeftOut(String),
    #[error("{0} has live or held names, so its origin groups cannot change; spread a new folder")]
    FolderInUse(Name),
    #[error(
        "these names belong to several origin groups, and a release must be in one; publish it under \
         the spread folder, or beside it"
    )]
    SeveralGroups,
    #[error(
        "{channel} has a rollout of {release}; first run `rollout abort {channel}` or `rollout \
         finish {channel}`"
    )]
    RolloutOpen { channel: Name, release: Name },
    #[error(
        "{0} has names, so repeat each earlier --add-group and --remove-group, and each --drain-group \
         in its order"
    )]
    GroupLeftOut(Label),
    #[error(
        "the folder that signed these seats has missed a change of the witness {0}. Expel {0} if it is \
         gone. Otherwise copy in the latest seats.toml and the records that the folder lacks, and \
         delete seats-latest.toml. Then run `overlay sync`"
    )]
    WitnessMissed(Label),
    #[error(
        "earlier deltas, such as {}, would show parts of releases that this makes paid; add \
         --delete-deltas to `publisher set`, or sell from a new folder",
        .0.first().map_or("", Name::as_str)
    )]
    DeltasShowPaid(Vec<Name>),
    #[error(
        "{channel} points to {from}, and {to} has the --game label of another game; if you mean it, \
         pass --allow-kind-change"
    )]
    OtherGame { channel: Name, from: Name, to: Name },
    #[error(
        "most origins of {heir} have yet to show that they have copied {group}; try again later"
    )]
    GroupNotCopied { group: Label, heir: Label },
    #[error(
        "the registry was restored by version 0.5; run `ridgeline registry redo` of that version first"
    )]
    AwaitsRedo,
    #[error("later commands about the same names keep overtaking this one")]
    Overtaken,
    #[error(
        "the overlay's table of channels is nearly full: delete channels that are no longer needed"
    )]
    ChannelsCrowded,
    #[error(
        "{0} had been withdrawn or rolled back before the registry was restored; to serve it again \
         all the same, pass --revive"
    )]
    Barred(Name),
    #[error(
        "{url} may have copies of {folder}, which anyone can fetch. Take the folder off it with \
         `mirror remove` or `mirror add`, purge it as that says, and run `mirror purged {url}`"
    )]
    Mirrored { folder: String, url: MirrorUrl },
    #[error("{0} needs a ticket, and a mirror would serve it to anyone")]
    MirrorOfPaid(String),
    #[error(
        "this order about {0} does not follow the last that the registry has; sign it again, or delete its file"
    )]
    MirrorChanged(MirrorUrl),
    #[error("the purge of {0} was signed before the registry's last recovery; sign it again")]
    MirrorOfOtherEra(MirrorUrl),
    #[error("the shares of the mirrors of {folder} would add up to {percent}%; lower one first")]
    SharesOverAll { folder: String, percent: u32 },
    #[error("the list of mirrors is full: remove one, or give fewer and wider folders")]
    TooManyMirrors,
}

fn describe_wait(waited: Duration) -> String {
    if waited.is_zero() {
        "is not ready".to_owned()
    } else {
        format!("did not answer in {waited:.0?}")
    }
}

//! The subcommands, in the order that `--help` lists them. Those that run nodes need Unix.

#[cfg(unix)]
mod cache;
mod channel;
mod channel_delta;
mod completions;
#[cfg(unix)]
#[cfg_attr(not(feature = "demo"), path = "demo_beside.rs")]
mod demo;
mod diagnose;
mod expire;
mod get;
#[cfg(unix)]
mod ingest;
mod installed;
mod key;
mod lineage;
mod ls;
mod mirror;
#[cfg(unix)]
mod node;
mod overlay;
mod paid_folders;
mod parts;
mod paywall;
mod pool;
mod progress;
pub(crate) mod publish;
mod publish_checks;
mod publish_loose;
mod publish_progress;
mod publish_release;
mod published;
mod publisher;
mod registry;
mod resign;
mod restore;
mod resume;
mod retire;
mod revoke;
mod rollout;
mod secret;
mod spread;
mod status;
mod ticket;
mod undo;
#[cfg(unix)]
mod up;
mod update;
mod usage;
mod verify;
mod watch;
mod writers;

use crate::context::Context;
use crate::output::Report;

/// What to do.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small cluster, download a patch under a flood, revoke its key, and clean up
    #[cfg(unix)]
    Demo(demo::Args),
    /// Download a file or a release
    Get(get::Args),
    /// Bring an install to a channel's release
    Update(update::Args),
    /// List the optional parts of a channel's release, with their sizes
    Parts(parts::Args),
    /// Check an install, and repair what is damaged
    Verify(verify::Args),
    /// Say which release an install holds, and whether an update is half done. Needs no network
    Installed(installed::Args),
    /// List or bring back files of an install that an update replaced, and that may have been yours
    Restore(restore::Args),
    /// Find out why downloads are slow on this machine
    Diagnose(diagnose::Args),
    /// Publish a file, or a folder as a release
    Publish(publish::Args),
    /// Publish what game servers upload over HTTP
    #[cfg(unix)]
    Ingest(ingest::Args),
    /// Move, read or delete a channel, or list its moves
    Channel(channel::Args),
    /// Give a channel's next release to a growing share of its installs
    Rollout(rollout::Args),
    /// List published names
    Ls(ls::Args),
    /// Stop serving a release or a file, or undo that
    Retire(retire::Args),
    /// Have old names under a folder retired by themselves, such as replays or live video
    Expire(expire::Args),
    /// Manage publishers
    Publisher(publisher::Args),
    /// Manage publishers' keys
    Key(key::Args),
    /// Make the secrets that keep builds from all but entitled players
    Secret(secret::Args),
    /// Make and check the tickets that open paid folders, and give priority under a flood
    Ticket(ticket::Args),
    /// Let a CDN take a launch's overflow, or a share of the players
    Mirror(mirror::Args),
    /// Run a local cluster in the foreground
    #[cfg(unix)]
    Up(up::Args),
    /// Run one node from its file
    #[cfg(unix)]
    Node(node::Args),
    /// Run a cache for the launchers on a network, with only a launcher's config
    #[cfg(unix)]
    Cache(cache::Args),
    /// Show the health of every node
    Status(status::Args),
    /// Show the bytes and downloads that edges have served, by publisher and release
    Usage(usage::Args),
    /// Serve a live page of the overlay
    Watch(watch::Args),
    /// Create an overlay on real hosts, and add, drain or expel its nodes
    Overlay(overlay::Args),
    /// Back up, restore or recover the registry
    Registry(registry::Args),
    /// Print the completion script for a shell
    Completions(completions::Args),
    /// Load, attackers, bad links, the promise checker and benchmarks
    #[cfg(all(unix, feature = "lab"))]
    #[command(subcommand)]
    Lab(crate::lab::Command),
}

impl Command {
    /// Does it.
    pub fn run(self, context: &Context) -> anyhow::Result<Report> {
        match self {
            #[cfg(unix)]
            Self::Demo(args) => demo::run(args, context),
            Self::Get(args) => get::run(args, context),
            Self::Update(args) => update::run(args, context),
            Self::Diagnose(args) => diagnose::run(args, context),
            Self::Parts(args) => parts::run(args, context),
            Self::Verify(args) => verify::run(args, context),
            Self::Installed(args) => installed::run(&args),
            Self::Restore(args) => restore::run(args, context),
            #[cfg(unix)]
            Self::Ingest(args) => ingest::run(args, context),
            Self::Publish(args) => publish::run(args, context),
            Self::Channel(args) => channel::run(args, context),
            Self::Rollout(args) => rollout::run(args, context),
            Self::Ls(args) => ls::run(args, context),
            Self::Retire(args) => retire::run(args, context),
            Self::Expire(args) => expire::run(args, context),
            Self::Publisher(args) => publisher::run(args, context),
            Self::Key(args) => key::run(args, context),
            Self::Secret(args) => secret::run(args),
            Self::Mirror(args) => mirror::run(args, context),
            Self::Ticket(args) => ticket::run(args),
            #[cfg(unix)]
            Self::Up(args) => up::run(args, context),
            #[cfg(unix)]
            Self::Node(args) => node::run(args, context),
            #[cfg(unix)]
            Self::Cache(args) => cache::run(args, context),
            Self::Status(args) => status::run(args, context),
            Self::Usage(args) => usage::run(args, context),
            Self::Watch(args) => watch::run(args, context),
            Self::Overlay(args) => overlay::run(args, context),
            Self::Completions(args) => completions::run(args, context),
            Self::Registry(args) => registry::run(args, context),
            #[cfg(all(unix, feature = "lab"))]
            Self::Lab(command) => command.run(context),
        }
    }
}

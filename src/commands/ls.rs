//! `ridgeline ls`.
//!
//! There may be millions of names, so none is kept. They are read twice: once to sum up each release
//! and to size the columns, and once to print.

use std::collections::HashMap;
use std::io::{self, Write};

use anyhow::{Result, anyhow};
use indicatif::DecimalBytes;
use ridgeline_proof::{Binding, Hash, KeyId, Kind, Label, Name, Tables};
use ridgeline_registry_client::{Known, Life, Membership, RegistryClient, Span};
use serde::Serialize;

use crate::context::Context;
use crate::exit::{Exit, stdout_failed};
use crate::output::{Columns, Report};
use crate::{listing, registry};

#[derive(clap::Args)]
pub struct Args {
    /// A publisher, a folder or a release, such as /studio/game. By default, every publisher whose
    /// key is at hand
    path: Option<String>,
    /// List every name, the files and the pack of each release included
    #[arg(long)]
    all: bool,
    /// List retired names that `retire --undo` can still bring back, in place of live ones
    #[arg(long)]
    held: bool,
}

/// One line. That of a release sums up its files.
#[derive(Serialize)]
struct Row<'a> {
    name: Name,
    kind: Kind,
    files: u64,
    bytes: u64,
    /// How many of those files may be only neighbours. Before version 0.4 nothing recorded that.
    files_in_doubt: u64,
    digest: Hash,
    /// The catalogue entry that first bound it.
    entry: u64,
    key_id: KeyId,
    revoked: bool,
    channels: &'a [Name],
    #[serde(skip_serializing_if = "Option::is_none")]
    retired: Option<Retired>,
}

#[derive(Serialize)]
struct Retired {
    entry: u64,
    time: String,
    key_id: Option<KeyId>,
}

/// The names at or under one path.
struct Tree<'a> {
    args: &'a Args,
    path: String,
    client: RegistryClient,
    tables: Tables,
    channels: HashMap<Name, Vec<Name>>,
    releases: HashMap<Name, Sum>,
}

/// What the files of a release add up to.
#[derive(Clone, Copy, Default)]
struct Sum {
    files: u64,
    bytes: u64,
    files_in_doubt: u64,
}

/// The releases above a name, nearest first.
type Above = [(Name, Membership)];

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let config = context.config()?;
    let paths = match args.path.as_deref().unwrap_or("").trim_end_matches('/') {
        "" if config.root_key.is_none() => {
            config.key_holders()?.iter().map(|publisher| format!("/{publisher}")).collect()
        }
        path => vec![path.to_owned()],
    };
    let heading =
        ["NAME", "KIND", "FILES", "SIZE", "KEY", if args.held { "RETIRED" } else { "CHANNELS" }];
    context.block_on(async {
        let (mut trees, mut columns) = (Vec::new(), Columns::of(heading));
        for path in paths {
            trees.push(Tree::measure(context, &args, path, &mut columns).await?);
        }
        let (mut out, is_json) = (context.output().stream(), context.output().is_json());
        let start = if is_json { r#"{"names":["#.to_owned() } else { columns.line(&heading) };
        let (mut written, mut comma) = (out.write_all(start.as_bytes()), "");
        let mut print = |row: Row| match is_json {
            true => {
                out.write_all(std::mem::replace(&mut comma, ",").as_bytes())?;
                serde_json::to_writer(&mut out, &row).map_err(io::Error::from)
            }
            false => out.write_all(columns.line(&row.cells()).as_bytes()),
        };
        for tree in &trees {
            visit(&tree.client, &tree.path, |known, above| {
                if written.is_ok() && tree.is_shown(&known, above) {
                    written = print(tree.row(known));
                }
            })
            .await?;
        }
        let end = if is_json { "]}\n" } else { "" };
        written.and(out.write_all(end.as_bytes())).and(out.flush()).map_err(stdout_failed)?;
        Ok(Report::silent())
    })
}

impl<'a> Tree<'a> {
    async fn measure(
        context: &Context,
        args: &'a Args,
        path: String,
        columns: &mut Columns<6>,
    ) -> Result<Self> {
        let publisher = (!path.is_empty()).then(|| publisher_of(&path)).transpose()?;
        let (client, tables) = registry::connect(context.config()?, publisher.clone()).await?;
        let mut channels = HashMap::<_, Vec<_>>::new();
        for row in tables.channels.rows() {
            channels.entry(row.release.clone()).or_default().push(row.channel.clone());
        }
        let is_account =
            |label| path == format!("/{label}") && tables.publishers.get(&label).is_some();
        let mut exists = publisher.is_none_or(is_account);
        let mut tree = Self {
            args,
            path: path.clone(),
            client: client.clone(),
            tables,
            channels,
            releases: HashMap::new(),
        };
        let mut release_rows = Vec::new();
        visit(&client, &path, |known, above| {
            if !tree.is_wanted(&known) {
                return;
            }
            exists = true;
            tree.count(&known.binding, above);
            if known.binding.kind == Kind::Release {
                release_rows.push(known);
            } else if tree.is_shown(&known, above) {
                columns.fit(&tree.row(known).cells());
            }
        })
        .await?;
        release_rows.into_iter().for_each(|known| columns.fit(&tree.row(known).cells()));
        let state = if args.held { "held" } else { "published" };
        let nothing = || Exit::NotFound.because(anyhow!("nothing is {state} at or under {path}"));
        exists.then_some(tree).ok_or_else(nothing)
    }

    fn count(&mut self, binding: &Binding, above: &Above) {
        if binding.kind == Kind::Release {
            self.releases.insert(binding.name.clone(), Sum::default());
            return;
        }
        for (release, membership) in above {
            if let Some(sum) = self.releases.get_mut(release) {
                match membership {
                    Membership::Own | Membership::Listed => {}
                    Membership::InDoubt => sum.files_in_doubt += 1,
                    // The parts of an inner release are no files of an outer one.
                    Membership::Part => return,
                    Membership::Leftover | Membership::Neighbour => continue,
                }
                sum.files += 1;
                sum.bytes = sum.bytes.saturating_add(binding.length);
            }
        }
    }

    fn is_wanted(&self, known: &Known) -> bool {
        match known.life {
            Life::Live => !self.args.held,
            Life::Held { .. } => self.args.held,
            Life::Gone => false,
        }
    }

    /// A release's line stands for its names, unless it is the release whose files are asked for.
    fn is_shown(&self, known: &Known, above: &Above) -> bool {
        let has_line = |(release, membership): &&(Name, Membership)| {
            membership.may_be_needed() && self.releases.contains_key(release)
        };
        let is_asked_for = |(release, membership): &(Name, Membership)| {
            release.as_str() == self.path && *membership != Membership::Part
        };
        self.is_wanted(known)
            && (self.args.all
                || known.binding.kind == Kind::Release
                || above.iter().find(has_line).is_none_or(is_asked_for))
    }

    fn row(&self, known: Known) -> Row<'_> {
        let Binding { name, kind, length, digest, key, .. } = known.binding;
        let alone = Sum { files: 1, bytes: length, files_in_doubt: 0 };
        let Sum { files, bytes, files_in_doubt } =
            self.releases.get(&name).copied().unwrap_or(alone);
        let retired = match known.life {
            Life::Held { position, by } => {
                Some(Retired { entry: position, time: listing::date(by), key_id: by.key })
            }
            _ => None,
        };
        let channels = self.channels.get(&name).map_or(&[][..], Vec::as_slice);
        let revoked = self.tables.is_revoked(key);
        let entry = known.first;
        Row {
            name,
            kind,
            files,
            bytes,
            files_in_doubt,
            digest,
            entry,
            key_id: key,
            revoked,
            channels,
            retired,
        }
    }
}

impl Row<'_> {
    fn cells(&self) -> [String; 6] {
        let last = match &self.retired {
            Some(Retired { entry, time, key_id }) => {
                let key = key_id.map_or("the root key".to_owned(), |key| format!("{key:.8}"));
                format!("{time} by {key}, entry {entry}")
            }
            None => Vec::from_iter(self.channels.iter().map(Name::as_str)).join(" "),
        };
        [
            self.name.to_string(),
            (if self.kind == Kind::File { "file" } else { "release" }).to_owned(),
            match self.files_in_doubt {
                0 => self.files.to_string(),
                _ => format!("up to {}", self.files),
            },
            DecimalBytes(self.bytes).to_string(),
            format!("{:.8}{}", self.key_id, if self.revoked { " (revoked)" } else { "" }),
            last,
        ]
    }
}

/// Visits, in byte order, `path` and the live and held names under it.
async fn visit(
    client: &RegistryClient,
    path: &str,
    mut visit: impl FnMut(Known, &Above),
) -> Result<()> {
    let spans = path.parse().map(Span::One).into_iter().chain([Span::Prefix(format!("{path}/"))]);
    for span in spans {
        let visited = client.placements(span, |known, above| visit(known, &above));
        visited.await.map_err(registry::failed)?;
    }
    Ok(())
}

pub(super) fn publisher_of(path: &str) -> Result<Label> {
    let inside = format!("{path}/x").parse::<Name>();
    inside
        .map(|name| name.publisher())
        .map_err(|why| Exit::Usage.because(anyhow!("{path:?}: {why}")))
}

//! Files that are shipped once, and are then the player's.
//!
//! They have no row in the record, and their [`Marks`] instead. The order of releases plays no part:
//!
//! | The wanted release | The file is unchanged | It is changed |
//! |---|---|---|
//! | Ships it once, or not at all | It stays, unless it may be a thief's | It stays |
//! | Ships it as any other file | It is updated | It stays, unless it is reclaimed or its mark may be a thief's |

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use ridgeline_proof::Hash;
use ridgeline_release::{Content, Manifest, Node};

use crate::base::files::digest;
use crate::record::marks::{Mark, Marks, Shipment};
use crate::record::rows::{Owner, Record, Row, Shipped, read_manifest};
use crate::survey::links::Links;
use crate::survey::standing::Standing;

/// What one call does with such files.
#[derive(Debug, Default)]
pub(crate) struct Once {
    /// To be stored before the commit.
    pub marks: Marks,
    /// Those that are there, and are left alone.
    pub staying: BTreeSet<String>,
    /// Those that the commit writes, unless the game does so first.
    pub missing: BTreeSet<String>,
    /// Those that are replaced or removed as any other file is, by these rows.
    pub reclaimed: BTreeMap<String, Row>,
    /// Those of them that go only because a release which may be a thief's has shipped or marked them.
    pub doubted: Vec<String>,
    /// Those that have no row once the commit has ended.
    pub shipped: BTreeSet<String>,
}

/// All that decides it.
pub(crate) struct Facts<'a> {
    pub root: &'a Path,
    pub links: &'a Links,
    pub record: &'a Record,
    /// The installed release's manifest, if it may ship anything once.
    pub old: Option<&'a Manifest>,
    /// The wanted release's manifest.
    pub whole: &'a Manifest,
    /// The chosen parts of that.
    pub wanted: &'a Manifest,
    /// Where the manifests of other releases that the install has had may be.
    pub others: &'a [PathBuf],
    pub standing: &'a Standing,
}

/// A file that is on the disk.
struct Present<'a> {
    length: u64,
    digest: &'a dyn Fn() -> Option<Hash>,
}

impl Present<'_> {
    fn is(&self, length: u64, digest: Hash) -> bool {
        self.length == length && (self.digest)() == Some(digest)
    }

    fn has(&self, content: Option<&Content>) -> bool {
        content.is_some_and(|content| self.is(content.length(), content.digest))
    }
}

impl Facts<'_> {
    /// Blocks.
    pub fn decide(&self, Marks { files: mut known, .. }: Marks) -> Once {
        let was_once = BTreeSet::from_iter(self.old.into_iter().flat_map(Manifest::shipped_once));
        let others =
            LazyCell::new(|| Vec::from_iter(self.others.iter().map(|it| read_manifest(it))));
        let mut once = Once::default();
        once.shipped.extend(self.whole.shipped_once().map(String::from));
        for path in self.whole.shipped_once().chain(was_once.iter().copied()) {
            known.entry(path.into()).or_default();
        }
        for (path, mut mark) in known {
            let is_once = once.shipped.contains(&path);
            let was_once = was_once.contains(path.as_str());
            let row = self.row_of(&path, was_once, &mark.shipments);
            let content = self.wanted.get(&path).and_then(Node::content);
            let full = self.root.join(&path);
            let found = full.symlink_metadata().ok();
            if row.is_some() && !is_once {
                continue;
            }
            if is_once {
                mark.by = Some(self.standing.wanted.clone());
            } else if was_once && mark.by.is_none() {
                mark.by.clone_from(&self.standing.installed);
            }
            if found.is_none() {
                mark.shipments.clear();
            }
            let mut is_written = found.is_none();
            let is_no_file =
                |it: Option<&Shipped>| matches!(it, Some(Shipped::Folder | Shipped::Link(_)));
            let incoming = row.and_then(|row| row.incoming.as_deref());
            let has_come_in =
                is_no_file(incoming) && found.as_ref().is_some_and(|it| !it.is_file());
            let has_made_way = matches!(incoming, Some(Shipped::File(..)))
                && found.as_ref().is_some_and(fs::Metadata::is_file);
            if (is_no_file(row.and_then(Row::shipped)) && !has_made_way) || has_come_in {
                // What is there is the last release's, and makes way as for any file.
                is_written = true;
            } else if let Some(found) = found.filter(|_| !self.links.hide(&path)) {
                let digest = LazyCell::new(|| digest_of(&full, &found));
                let file = Present { length: found.len(), digest: &|| *digest };
                if let Some(row) = row {
                    self.add_shipment_of_row(row, &file, &mut mark);
                }
                // Version 0.4.0 did not note what it wrote.
                let default = || {
                    let kept = self.old.into_iter().chain(&*others);
                    kept.filter_map(|it| it.get(&path)?.content()).find(|it| file.has(Some(it)))
                };
                if mark.shipments.is_empty() {
                    mark.shipments.extend(self.likely_shipment(&path, was_once, default));
                }
                let mut owner = None;
                let is_doubted = if content.is_some() && !is_once {
                    owner = self.owner_as_any_file(&path, &mark, &file, || default().is_some());
                    mark.by.as_ref().is_some_and(|by| self.standing.disowned.contains(by))
                } else {
                    self.is_a_thiefs(&mark, &file, content)
                };
                if owner.is_none() && is_doubted {
                    owner = Some(Owner::Player);
                    once.doubted.push(path.clone());
                }
                if let Some(owner) = owner {
                    let row = digest.map(|digest| Row::placed(owner, Shipped::File(digest, None)));
                    once.reclaimed.insert(path.clone(), row.unwrap_or_default());
                } else {
                    once.staying.insert(path.clone());
                    if let Some(by) =
                        mark.by.clone().filter(|_| self.whole.ships_as_any_file(&path))
                    {
                        once.marks.in_force =
                            Some((by, vec![self.standing.wanted.release.clone()]));
                    }
                }
                is_written = owner.is_some();
            } else if is_once {
                once.missing.insert(path.clone());
            }
            if let Some(content) = content.filter(|_| is_once && is_written) {
                mark.add(Shipment::new(&self.standing.wanted, content, Owner::Install));
            }
            if !mark.shipments.is_empty() {
                once.marks.files.insert(path, mark);
            }
        }
        once
    }

    /// The row, if it shows that the install has the path as any other.
    fn row_of(&self, path: &str, was_once: bool, shipments: &[Shipment]) -> Option<&Row> {
        let row = self.record.rows.get(path)?;
        // Version 0.4.0 left a row for such a file, and a damaged record has one for every path.
        let is_left_over = was_once && !self.record.is_unfinished;
        let is_a_guess = row.placed.as_ref().is_some_and(|placed| placed.owner == Owner::Unknown);
        if is_left_over || (is_a_guess && !shipments.is_empty()) { None } else { Some(row) }
    }

    /// Notes where a file came from that was not shipped once so far.
    fn add_shipment_of_row(&self, row: &Row, file: &Present, mark: &mut Mark) {
        let Some(source) = self.standing.installed.clone() else { return };
        let length = file.length;
        if self.standing.disowned.contains(&source) && !mark.shipments.is_empty() {
            // It has taken the place of one that was shipped once, and is the thief's even if the game has saved it since.
            if let Some(digest) = (file.digest)() {
                mark.add(Shipment { source, digest, length, owner: Owner::Player });
            }
        } else if let Some(&Shipped::File(digest, _)) = row.incoming.as_deref()
            && file.is(length, digest)
        {
            mark.add(Shipment { source, digest, length, owner: Owner::Install });
        } else if let Some(placed) = &row.placed
            && let Shipped::File(digest, _) = placed.shipped
            // An unfinished record names the next release, but may have the last one's rows.
            && (mark.shipments.is_empty() || !self.record.is_unfinished)
        {
            // The notes keep the format of version 0.5.0.
            let owner =
                if placed.owner == Owner::EarlierGame { Owner::Unknown } else { placed.owner };
            mark.add(Shipment { source, digest, length, owner });
        }
    }

    /// For a file that version 0.4.0 wrote, or that the player had first.
    fn likely_shipment<'a>(
        &'a self,
        path: &str,
        was_once: bool,
        default: impl FnOnce() -> Option<&'a Content>,
    ) -> Option<Shipment> {
        let (source, content) = if was_once {
            (self.standing.installed.as_ref()?, default().or(self.old?.get(path)?.content())?)
        } else {
            (&self.standing.wanted, self.whole.get(path)?.content()?)
        };
        Some(Shipment::new(source, content, Owner::Player))
    }

    /// Whose a file counts as, now that the wanted release ships it as any other. `None` if its mark protects it.
    fn owner_as_any_file(
        &self,
        path: &str,
        mark: &Mark,
        file: &Present,
        is_a_default: impl FnOnce() -> bool,
    ) -> Option<Owner> {
        if let Some(unchanged) = mark.shipments.iter().find(|it| file.is(it.length, it.digest)) {
            return Some(unchanged.owner);
        }
        let makes_way = self.standing.reclaimed.contains(path)
            || file.has(self.wanted.get(path).and_then(Node::content))
            || is_a_default();
        makes_way.then_some(Owner::Player)
    }

    /// Whether only releases that may be a thief's have had these bytes.
    fn is_a_thiefs(&self, mark: &Mark, file: &Present, wanted: Option<&Content>) -> bool {
        let is_disowned = |it: &Shipment| self.standing.disowned.contains(&it.source);
        let is_from = |it: &&Shipment| file.is(it.length, it.digest);
        mark.shipments.iter().any(|it| is_disowned(it) && is_from(&it))
            && mark.shipments.iter().filter(is_from).all(is_disowned)
            && !file.has(wanted)
    }
}

fn digest_of(path: &Path, found: &fs::Metadata) -> Option<Hash> {
    if found.is_file() { File::open(path).and_then(digest).ok() } else { None }
}

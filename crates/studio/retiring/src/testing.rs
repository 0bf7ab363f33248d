//! A registry in a few lines, for the tables of cases.

use ridgeline_proof::catalogue::{Act, ChannelMove, Entry};
use ridgeline_proof::testing::{TestKey, name};
use ridgeline_proof::{Binding, ChannelRow, KeyId, Kind, Name};
use ridgeline_registry_client::{Life, PublishId, Secrecy};
use ridgeline_release::delta_name;

use crate::{Belonging, Evidence, Provenance, Recorded};

/// Names are given without `/studio/`. Each change takes one position, and one second.
pub(crate) struct World {
    pub(crate) evidence: Evidence,
    /// The position of the next entry.
    pub(crate) size: u64,
    /// The number of the key that acts.
    pub(crate) key: u32,
    /// The machine that publishes.
    pub(crate) machine: Option<u64>,
}

pub(crate) fn full(short: &str) -> Name {
    name(&format!("/studio/{short}"))
}

/// The short names, in order and with a space between them. A delta's hash is left out.
pub(crate) fn short<'a>(names: impl IntoIterator<Item = &'a Name>) -> String {
    let shorten = |name: &Name| {
        let name = name.as_str().trim_start_matches("/studio/").replace(".ridgeline/", ".");
        name.split_once("delta-").map_or(name.clone(), |(before, _)| format!("{before}delta"))
    };
    let mut names = Vec::from_iter(names.into_iter().map(shorten));
    names.sort();
    names.join(" ")
}

pub(crate) fn short_of<'a>(items: impl IntoIterator<Item = &'a Recorded>) -> String {
    short(items.into_iter().map(Recorded::name))
}

pub(crate) fn key_id(number: u32) -> KeyId {
    TestKey::new("studio", number).row.id
}

impl World {
    /// It has the keys 0, 1 and 2.
    pub(crate) fn new() -> Self {
        let mut evidence = Evidence::default();
        for number in 0..3 {
            let row = TestKey::new("studio", number).row;
            evidence.tables.keys = evidence.tables.keys.with(row).unwrap();
        }
        Self { evidence, size: 1, key: 0, machine: Some(0) }
    }

    pub(crate) fn revoke(&mut self, number: u32) -> &mut Self {
        let keys = &mut self.evidence.tables.keys;
        *keys = keys.with(TestKey::new("studio", number).revoked_row()).unwrap();
        self
    }

    pub(crate) fn act(&mut self) -> (u64, Act) {
        self.size += 1;
        (self.size - 1, Act { key: Some(key_id(self.key)), unix_seconds: self.size - 1 })
    }

    fn bind(&mut self, name: &Name, content: &str, kind: Kind, publish: u64) {
        let key = TestKey::new("studio", self.key);
        let file = key.sign_file(name.as_str(), content.as_bytes()).file;
        let (first, _) = self.act();
        self.evidence.inventory.insert(Recorded {
            binding: Binding { kind, ..Binding::clone(&file) },
            life: Life::Live,
            first,
            publish: Provenance {
                id: PublishId(u128::from(publish).to_le_bytes()),
                key: key.row.id,
                later_keys: Vec::new(),
                date: Some(publish),
                machine: self.machine,
                channel: None,
                secrecy: Secrecy::Public,
            },
            releases: Vec::new(),
        });
    }

    pub(crate) fn file(&mut self, name: &str) -> &mut Self {
        self.file_with(name, name)
    }

    pub(crate) fn file_with(&mut self, name: &str, content: &str) -> &mut Self {
        self.bind(&full(name), content, Kind::File, self.size);
        self
    }

    /// Publishes a release with a block. Files that are bound already are only listed.
    pub(crate) fn release(&mut self, release: &str, paths: &[&str]) -> &mut Self {
        let release = full(release);
        let publish = self.size;
        for path in paths.iter().chain(&[".ridgeline/block-0"]) {
            let name = release.join(path).unwrap();
            if self.evidence.inventory.get(&name).is_none() {
                self.bind(&name, name.as_str(), Kind::File, publish);
            }
            self.evidence.inventory.relate(&name, &release, Belonging::Member);
        }
        self.bind(&release, release.as_str(), Kind::Release, publish);
        self
    }

    pub(crate) fn delta(&mut self, base: &str, release: &str) -> &mut Self {
        let name = delta_name(&full(release), Some(&full(base))).unwrap();
        self.bind(&name, name.as_str(), Kind::File, self.size);
        self.evidence.inventory.relate(&name, &full(release), Belonging::Member);
        self
    }

    pub(crate) fn relate(&mut self, file: &str, release: &str, belonging: Belonging) -> &mut Self {
        self.evidence.inventory.relate(&full(file), &full(release), belonging);
        self
    }

    pub(crate) fn edit(&mut self, name: &Name, edit: impl FnOnce(&mut Recorded)) -> &mut Self {
        let mut item = self.evidence.inventory.get(name).unwrap().clone();
        edit(&mut item);
        self.evidence.inventory.insert(item);
        self
    }

    /// A name, and its files if it is a release.
    pub(crate) fn with_files(&self, name: &str) -> Vec<Name> {
        let name = full(name);
        let files = self.evidence.inventory.under(&name).filter(|file| file.may_belong_to(&name));
        [name.clone()].into_iter().chain(files.map(|file| file.name().clone())).collect()
    }

    pub(crate) fn retire(&mut self, name: &str) -> &mut Self {
        for name in self.with_files(name) {
            let (position, by) = self.act();
            self.edit(&name, |item| item.life = Life::Held { position, by });
            self.evidence.log.push((position, Entry::Hold { name, by }));
        }
        self
    }

    pub(crate) fn revive(&mut self, name: &str) -> &mut Self {
        let (position, by) = self.act();
        self.evidence.log.push((position, Entry::Revive { name: full(name), by }));
        self.edit(&full(name), |item| item.life = Life::Live)
    }

    pub(crate) fn purge(&mut self, name: &str) -> &mut Self {
        for name in self.with_files(name) {
            self.edit(&name, |item| item.life = Life::Gone);
        }
        self
    }

    pub(crate) fn sign_again(&mut self, name: &str, key: u32) -> &mut Self {
        self.edit(&full(name), |item| {
            item.binding.key = key_id(key);
            item.publish.later_keys.push(key_id(key));
        })
    }

    pub(crate) fn point(&mut self, channel: &str, release: &str) -> &mut Self {
        let row = ChannelRow { channel: full(channel), release: full(release) };
        let from = self.evidence.target(&row.channel).cloned();
        let (position, by) = self.act();
        let moved = ChannelMove { channel: full(channel), from, to: Some(full(release)), by };
        self.evidence.log.push((position, Entry::Channel(moved)));
        self.evidence.tables.channels = self.evidence.tables.channels.with(row).unwrap();
        self
    }
}

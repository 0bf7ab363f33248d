//! Key files, all of mode 0600, and a publisher's key in the environment.

use std::path::{Path, PathBuf};

use ridgeline_proof::{Grant, GrantedKey, KeyId, Label, Name, SecretKey, Signed, codec};
use serde::{Deserialize, Serialize};

use crate::file::{self, Access, Version, list};
use crate::{Config, ConfigError};

/// The environment variable that may hold a publisher's key, in place of its key folder.
pub const KEY_VARIABLE: &str = "RIDGELINE_KEY";

/// How a key starts when it is written as one line. The rest is hex.
pub const KEY_LINE_PREFIX: &str = "ridgeline-private-key-1-";

const WARNING: &str = "A Ridgeline private key. Whoever reads this file can sign with it.";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile<Extra> {
    version: Version,
    #[serde(with = "hex")]
    secret: [u8; 32],
    grant: Extra,
}

/// Reads the key of the operator or of a node.
pub fn read_secret(path: &Path) -> Result<SecretKey, ConfigError> {
    file::read_toml(path).map(|file: KeyFile<Option<()>>| SecretKey::from_seed(file.secret))
}

/// Whether `text` is that of a file which [`read_secret`] reads.
pub fn is_operator_or_node_key(text: &str) -> bool {
    toml::from_str::<KeyFile<Option<()>>>(text).is_ok()
}

/// Writes the key of the operator or of a node.
pub fn write_secret(path: &Path, key: &SecretKey) -> Result<(), ConfigError> {
    let file = KeyFile { version: Version, secret: key.seed(), grant: None::<()> };
    file::write_toml(path, WARNING, &file, Access::Secret)
}

/// A publisher's key, with the operator's grant that makes it a credential.
#[derive(Clone, Debug)]
pub struct PublisherKey {
    /// The key.
    pub secret: SecretKey,
    /// The grant.
    pub grant: Signed<Grant>,
}

impl PublisherKey {
    /// Draws a key and grants it a publisher's names.
    pub fn issue(root: &SecretKey, publisher: &Label) -> Self {
        Self::issue_for(root, publisher.clone(), None)
    }

    /// Draws a key and grants it only the names under `folder`.
    pub fn issue_limited(root: &SecretKey, folder: &Name) -> Self {
        Self::issue_for(root, folder.publisher(), Some(folder.clone()))
    }

    fn issue_for(root: &SecretKey, publisher: Label, folder: Option<Name>) -> Self {
        let secret = SecretKey::generate();
        let grant = root.sign(&Grant { key: secret.public(), publisher, folder });
        Self { secret, grant }
    }

    /// The key's id.
    pub fn id(&self) -> KeyId {
        self.secret.public().id()
    }

    /// The key as one line of text, for [`KEY_VARIABLE`].
    pub fn to_line(&self) -> String {
        let encoded = codec::encode(&(self.secret.seed(), &self.grant));
        format!("{KEY_LINE_PREFIX}{}", hex::encode(encoded))
    }

    /// Reads what [`PublisherKey::to_line`] wrote, or the text of a key file.
    pub fn parse(text: &str) -> Option<Self> {
        let text = text.trim_start_matches('\u{feff}').trim();
        let (seed, grant) = match text.strip_prefix(KEY_LINE_PREFIX) {
            Some(digits) => codec::decode(&hex::decode(digits).ok()?).ok()?,
            None => toml::from_str(text).map(|it: KeyFile<_>| (it.secret, it.grant)).ok()?,
        };
        Some(Self { secret: SecretKey::from_seed(seed), grant })
    }

    /// Whether it is for one folder.
    pub fn is_limited(&self) -> bool {
        self.grant.peek_unverified().is_ok_and(|grant| grant.folder.is_some())
    }
}

impl Config {
    /// The keys to try for a publisher, best first, and at least one. If the environment holds a
    /// key of that publisher, it is the only one. Revoked ones may be among them.
    pub fn publisher_keys(&self, publisher: &Label) -> Result<Vec<PublisherKey>, ConfigError> {
        match self.environment_key()? {
            Some((key, granted)) if granted.publisher() == publisher => Ok(vec![key]),
            Some((_, granted)) if self.keys.is_none() => Err(ConfigError::KeyVariable(format!(
                "holds a key of the publisher {}, not of {publisher}",
                granted.publisher()
            ))),
            _ => {
                let folder = self.key_folder()?;
                let keys = folder.keys(publisher)?;
                if keys.is_empty() { Err(folder.no_key(Some(publisher))) } else { Ok(keys) }
            }
        }
    }

    /// The publishers that have a key in the environment or the key folder, and at least one.
    pub fn key_holders(&self) -> Result<Vec<Label>, ConfigError> {
        let given = self.environment_key()?.map(|(_, granted)| granted.publisher().clone());
        let mut holders = Vec::from_iter(given);
        if holders.is_empty() || self.keys.is_some() {
            let folder = self.key_folder()?;
            for publisher in folder.publishers()? {
                if !holders.contains(&publisher) && !folder.numbered(&publisher)?.is_empty() {
                    holders.push(publisher);
                }
            }
            holders.first().ok_or_else(|| folder.no_key(None))?;
        }
        Ok(holders)
    }

    /// Looks for a key in the environment and in the key folder.
    pub fn find_key(&self, id: KeyId) -> Result<Option<PublisherKey>, ConfigError> {
        match self.environment_key()? {
            Some((key, _)) if key.id() == id => Ok(Some(key)),
            _ if self.keys.is_none() => Ok(None),
            _ => self.key_folder()?.find(id),
        }
    }

    /// No message repeats the variable's text, since build logs are often public.
    fn environment_key(&self) -> Result<Option<(PublisherKey, GrantedKey)>, ConfigError> {
        // Build services set a secret that is not available to the empty string.
        let Some(text) = std::env::var_os(KEY_VARIABLE).filter(|text| !text.is_empty()) else {
            return Ok(None);
        };
        let wrong = |how: &str| ConfigError::KeyVariable(how.to_owned());
        let key = text.to_str().and_then(PublisherKey::parse).ok_or_else(|| {
            wrong("holds neither the line that `key export` prints nor the text of a key file")
        })?;
        match GrantedKey::check(&key.grant, &self.anchor) {
            Ok(granted) if granted.id() == key.id() => Ok(Some((key, granted))),
            _ => Err(wrong("holds a key that is damaged, or of another overlay")),
        }
    }
}

/// A folder of `PUBLISHER/NUMBER-KEY_ID.key` files. A later key has a higher number. A `.key`
/// file that is named otherwise counts as older than all of those.
#[derive(Clone, Debug)]
pub struct KeyFolder(PathBuf);

impl KeyFolder {
    /// The folder need not exist yet.
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    /// A publisher's own folder. Its records of what it has signed belong there too.
    pub fn folder_of(&self, publisher: &Label) -> PathBuf {
        self.0.join(publisher.as_str())
    }

    /// Stores a key as its publisher's newest, and returns its file. If it was stored before, it moves.
    pub fn save(&self, publisher: &Label, key: &PublisherKey) -> Result<PathBuf, ConfigError> {
        let (files, ending) = (self.numbered(publisher)?, format!("-{}.key", key.id()));
        let number = files.first().map_or(0, |(number, _)| *number) + 1;
        let path = self.folder_of(publisher).join(format!("{number:04}{ending}"));
        let file = KeyFile { version: Version, secret: key.secret.seed(), grant: &key.grant };
        file::write_toml(&path, WARNING, &file, Access::Secret)?;
        for (number, old) in files {
            if old.ends_with(format!("{number:04}{ending}")) {
                std::fs::remove_file(&old).map_err(file::failed("delete", &old))?;
            }
        }
        Ok(path)
    }

    /// A publisher's keys, newest first, and those limited to a folder after the others. Revoked
    /// ones are among them.
    pub fn keys(&self, publisher: &Label) -> Result<Vec<PublisherKey>, ConfigError> {
        let read = |(_, path): (u64, PathBuf)| {
            let file: KeyFile<Signed<Grant>> = file::read_toml(&path)?;
            Ok(PublisherKey { secret: SecretKey::from_seed(file.secret), grant: file.grant })
        };
        let mut keys: Vec<_> =
            self.numbered(publisher)?.into_iter().map(read).collect::<Result<_, _>>()?;
        keys.sort_by_cached_key(PublisherKey::is_limited);
        Ok(keys)
    }

    /// The key that a publisher signs with.
    pub fn newest(&self, publisher: &Label) -> Result<PublisherKey, ConfigError> {
        self.keys(publisher)?.into_iter().next().ok_or_else(|| self.no_key(Some(publisher)))
    }

    /// Looks for a key under every publisher.
    pub fn find(&self, id: KeyId) -> Result<Option<PublisherKey>, ConfigError> {
        for publisher in self.publishers()? {
            if let Some(key) = self.keys(&publisher)?.into_iter().find(|key| key.id() == id) {
                return Ok(Some(key));
            }
        }
        Ok(None)
    }

    /// The publishers that have a folder here, in order.
    pub fn publishers(&self) -> Result<Vec<Label>, ConfigError> {
        let label = |path: &PathBuf| path.file_name()?.to_str()?.parse().ok();
        Ok(list(&self.0)?.iter().filter(|path| path.is_dir()).filter_map(label).collect())
    }

    /// Says what is missing, and names a file that may have been meant as the key.
    fn no_key(&self, publisher: Option<&Label>) -> ConfigError {
        let own = publisher.map(|publisher| self.folder_of(publisher));
        let files = own.iter().chain([&self.0]).flat_map(|folder| list(folder).unwrap_or_default());
        let is_key = |path: &PathBuf| {
            std::fs::read_to_string(path).is_ok_and(|text| PublisherKey::parse(&text).is_some())
        };
        let hint = match files.filter(|path| path.is_file()).find(is_key) {
            Some(stray) => {
                format!("; {} is a key, but keys are read from PUBLISHER/*.key", stray.display())
            }
            None if !self.0.is_dir() => {
                format!(": there is no such folder, and {KEY_VARIABLE} is not set")
            }
            None => String::new(),
        };
        ConfigError::NoKey { folder: self.0.clone(), publisher: publisher.cloned(), hint }
    }

    fn numbered(&self, publisher: &Label) -> Result<Vec<(u64, PathBuf)>, ConfigError> {
        let numbered = |path: PathBuf| {
            let stem = path.file_name()?.to_str()?.strip_suffix(".key")?;
            let number = stem.split_once('-').and_then(|(number, _)| number.parse().ok());
            Some((number.unwrap_or(0), path))
        };
        let mut files: Vec<_> =
            list(&self.folder_of(publisher))?.into_iter().filter_map(numbered).collect();
        files.sort_by(|a, b| b.cmp(a));
        Ok(files)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_key_saved_is_the_newest_and_all_are_found() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = KeyFolder::new(scratch.path().join("keys"));
        let (root, studio) = (SecretKey::generate(), "studio".parse().unwrap());
        assert!(matches!(folder.newest(&studio), Err(ConfigError::NoKey { .. })));
        let keys: Vec<_> = (0..3).map(|_| PublisherKey::issue(&root, &studio)).collect();
        for key in &keys {
            folder.save(&studio, key).unwrap();
        }
        assert_eq!(folder.newest(&studio).unwrap().id(), keys[2].id());
        assert_eq!(folder.find(keys[0].id()).unwrap().unwrap().grant, keys[0].grant);
    }

    #[test]
    fn a_limited_key_comes_after_the_others_and_survives_as_a_line() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = KeyFolder::new(scratch.path().to_owned());
        let (root, replays) = (SecretKey::generate(), "/studio/replays".parse::<Name>().unwrap());
        let wide = PublisherKey::issue(&root, &replays.publisher());
        let limited = PublisherKey::issue_limited(&root, &replays);
        folder.save(&replays.publisher(), &wide).unwrap();
        let file = folder.save(&replays.publisher(), &limited).unwrap();
        assert_eq!(folder.newest(&replays.publisher()).unwrap().id(), wide.id());
        let with_mark = format!("\u{feff}{}\r\n", limited.to_line());
        let saved = std::fs::read_to_string(file).unwrap();
        // What a shell's `$(cat FILE)` leaves of a file that was saved on Windows.
        let by_a_shell = saved.replace('\n', "\r\n").trim_end_matches('\n').to_owned();
        for text in [limited.to_line() + "\n", with_mark, saved, by_a_shell] {
            let read = PublisherKey::parse(&text).unwrap();
            assert_eq!((read.id(), &read.grant), (limited.id(), &limited.grant));
        }
    }

    #[cfg(unix)]
    #[test]
    fn only_the_owner_can_read_a_secret() {
        use std::fs;
        use std::os::unix::fs::PermissionsExt;
        let scratch = tempfile::tempdir().unwrap();
        let (path, key) = (scratch.path().join("root.key"), SecretKey::generate());
        write_secret(&path, &key).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(read_secret(&path).unwrap().seed(), key.seed());
    }
}

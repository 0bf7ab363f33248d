//! The `members` folder beside an operator's settings: the latest record signed for each node.

use std::cmp::Reverse;
use std::path::{Path, PathBuf};

use ridgeline_proof::{Label, Member, Role, Signed};

use crate::file::{self, Access};
use crate::{Config, ConfigError};

impl Config {
    /// Every record, in [`listing_order`]. The registry may not have received them all.
    pub fn members(&self) -> Result<Vec<Member>, ConfigError> {
        let open = |path: PathBuf| {
            let signed: Signed<Member> = file::read_toml(&path)?;
            let Ok(member) = signed.open(&self.anchor) else {
                return Err(ConfigError::NotIssued(path));
            };
            Ok((path != self.member_file(&member.id), member))
        };
        let is_record = |path: &PathBuf| path.extension().is_some_and(|ending| ending == "toml");
        let files = file::list(&self.members_folder())?.into_iter().filter(is_record);
        let mut records = files.map(open).collect::<Result<Vec<_>, _>>()?;
        // Someone may have left a copy of another record there.
        records.sort_by_key(|(is_copy, it)| (it.id.clone(), Reverse(it.serial), *is_copy));
        let mut members = Vec::from_iter(records.into_iter().map(|(_, member)| member));
        members.dedup_by_key(|it| it.id.clone());
        members.sort_by_key(listing_order);
        Ok(members)
    }

    /// Keeps a node's latest record.
    pub fn save_member(&self, id: &Label, record: &Signed<Member>) -> Result<(), ConfigError> {
        let comment = format!("The latest record of {id}.");
        file::write_toml(&self.member_file(id), &comment, record, Access::Shared)
    }

    /// Forgets a node.
    pub fn remove_member(&self, id: &Label) -> Result<(), ConfigError> {
        let path = self.member_file(id);
        std::fs::remove_file(&path).map_err(file::failed("delete", &path))
    }

    fn member_file(&self, id: &Label) -> PathBuf {
        self.members_folder().join(format!("{id}.toml"))
    }

    fn members_folder(&self) -> PathBuf {
        file::beside(self.path(), Path::new("members"))
    }
}

/// A sort key: by role, and then so that `edge-9` comes before `edge-10`.
pub fn listing_order(member: &Member) -> (Role, usize, Label) {
    (member.role, member.id.as_str().len(), member.id.clone())
}

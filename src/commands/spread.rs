//! The options of `ridgeline publisher set` that spread folders over origin groups.

use anyhow::{Context as _, Result, anyhow, ensure};
use ridgeline_proof::{Label, Name, SpreadFolder};

use crate::exit::Exit;

#[derive(clap::Args)]
pub struct SpreadArgs {
    /// Deal out the names of a folder, which has none yet, over these origin groups. May be repeated
    #[arg(long, value_name = "FOLDER=GROUP,...", value_parser = parse)]
    spread: Vec<SpreadFolder>,
    /// End that for a folder that has no names left. May be repeated
    #[arg(long, value_name = "FOLDER")]
    no_spread: Vec<Name>,
}

impl SpreadArgs {
    /// The groups that it names.
    pub fn groups(&self) -> impl Iterator<Item = &Label> {
        self.spread.iter().flat_map(|spread| &spread.groups)
    }

    /// The spread folders of `publisher` after this change.
    pub fn apply(self, publisher: &Label, mut all: Vec<SpreadFolder>) -> Result<Vec<SpreadFolder>> {
        for folder in &self.no_spread {
            ensure!(
                all.iter().any(|old| old.folder == *folder),
                "{folder} is not known to be spread"
            );
            all.retain(|old| old.folder != *folder);
        }
        for new in self.spread {
            if new.folder.publisher() != *publisher {
                return Err(
                    Exit::Usage.because(anyhow!("{} is not under /{publisher}/", new.folder))
                );
            }
            all.retain(|old| old.folder != new.folder);
            all.push(new);
        }
        Ok(all)
    }
}

pub fn describe(spread: &SpreadFolder) -> String {
    let groups = Vec::from_iter(spread.groups.iter().map(Label::as_str));
    format!("{} is spread over {}.\n", spread.folder, groups.join(", "))
}

fn parse(text: &str) -> Result<SpreadFolder> {
    let (folder, groups) =
        text.rsplit_once('=').context("it must be like /studio/replays=east,west")?;
    let mut groups: Vec<Label> =
        groups.split(',').map(|group| group.trim().parse()).collect::<Result<_, _>>()?;
    // So the same groups deal names out alike, in whatever order they are typed.
    groups.sort();
    Ok(SpreadFolder { folder: folder.trim_end_matches('/').parse()?, groups })
}

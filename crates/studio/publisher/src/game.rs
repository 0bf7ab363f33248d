//! Which game a release is a build of. Launchers will not update an install to another game.

use ridgeline_proof::{Label, Name};
use ridgeline_registry_client::{Error as RegistryError, NameState, Refusal};
use ridgeline_release::game_name;

use crate::{Error, Publisher};

impl Publisher {
    /// The game of `release` if its publisher names none: that of an earlier run, or for a new
    /// release that of the first of `bases` that has one under a valid key.
    pub async fn inherited_game(
        &self,
        release: &Name,
        bases: &[Name],
    ) -> Result<Option<Label>, Error> {
        let own = game_name(release).ok();
        let wanted = Vec::from_iter([release.clone()].into_iter().chain(own));
        let records = match self.registry().records(&wanted).await {
            // No game has been recorded yet.
            Err(RegistryError::Refused(Refusal::NotUpgraded)) => return Ok(None),
            records => records?,
        };
        if let Some(latest) = records.into_iter().flatten().last() {
            return Ok(latest.statement.and_then(|statement| statement.game));
        }
        let own_bases = bases.iter().filter(|base| base.publisher() == *self.label());
        let files = Vec::from_iter(own_bases.filter_map(|base| game_name(base).ok()));
        for state in self.registry().look_up(&files).await? {
            if let NameState::Bound(file) = state
                && !self.tables().await?.is_revoked(file.key)
                && let Some(record) = self.registry().record(&file.name).await?
            {
                return Ok(record.statement.and_then(|statement| statement.game));
            }
        }
        Ok(None)
    }
}

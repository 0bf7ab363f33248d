//! What an install's record says of its game.

use ridgeline_proof::{Hash, Name};
use serde::{Deserialize, Serialize};

use crate::base::limits::CHANNELS_REMEMBERED_MAX;

/// Which game an install is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Game {
    /// The digest of the label, from the latest of its releases that had one.
    pub id: Option<Hash>,
    /// The channels that it has followed, the latest first.
    pub channels: Vec<Name>,
}

impl Game {
    /// What to record once a release with this `id` is installed, perhaps through a `channel`.
    pub fn after(self, id: Option<Hash>, channel: Option<&Name>) -> Self {
        let others = self.channels.iter().filter(|known| Some(*known) != channel);
        let channels = channel.into_iter().chain(others).take(CHANNELS_REMEMBERED_MAX);
        Self { id: id.or(self.id), channels: channels.cloned().collect() }
    }
}

//! Which release a channel gives one install, while the studio rolls out a new one.

use std::fs;
use std::path::{Path, PathBuf};

use ridgeline_client::{Client, Error as ClientError};
use ridgeline_durable::{blocking, state_file};
use ridgeline_proof::{Name, codec};
use ridgeline_release::STATE_FOLDER;
use ridgeline_release::rollout::{ChannelState, Channels, Staged};
use serde::{Deserialize, Serialize};

use crate::base::error::Error;
use crate::base::files::replace_file;
use crate::call::options::Options;
use crate::record::rows::Record;

/// The release that is meant for an install.
pub(crate) struct Assigned {
    pub release: Name,
    /// The install's place in the channel's rollout, if it has yet to store that.
    pub draw: Option<Draw>,
}

/// The id with which an install first met the rollout of a release. A container has another host name
/// at each start, and would otherwise draw again until it was within the share.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Draw {
    release: Name,
    id: Vec<u8>,
}

impl Draw {
    const FORMAT: u8 = 1;

    fn path(folder: &Path) -> PathBuf {
        folder.join(STATE_FOLDER).join("rollout")
    }

    /// The id that is stored for `release`. A damaged one is drawn again. Blocks.
    fn stored_id(folder: &Path, release: &Name) -> Option<Vec<u8>> {
        let draw: Self = state_file::read(&Self::path(folder), Self::FORMAT).ok()??;
        (draw.release == *release).then_some(draw.id)
    }

    /// The install must be locked. Blocks.
    pub fn store(&self, folder: &Path) {
        // An update with nothing to do must succeed on a full disk too, and the next call tries again.
        let _ = replace_file(&Self::path(folder), &state_file::encode(Self::FORMAT, self));
    }
}

pub(crate) async fn release_for(options: &Options, channel: &Name) -> Result<Assigned, Error> {
    let state = read_state(&options.client, channel).await?;
    let Some(Staged { release, share }) = state.rollout else {
        return Ok(Assigned { release: state.target, draw: None });
    };
    let folder = options.folder.clone();
    let given_id = options.rollout_id.clone().map(String::into_bytes);
    blocking(move || {
        let mut draw = None;
        let id = match given_id.or_else(|| Draw::stored_id(&folder, &release)) {
            Some(id) => id,
            None => {
                let id = default_id(&folder);
                draw = Some(Draw { release: release.clone(), id: id.clone() });
                id
            }
        };
        let has_it = installed_release(&folder)?.as_ref() == Some(&release);
        let is_in = has_it || share.is_some_and(|share| share.includes(&id, &release));
        Ok(Assigned { release: if is_in { release } else { state.target }, draw })
    })
    .await
}

async fn read_state(client: &Client, channel: &Name) -> Result<ChannelState, ClientError> {
    let Ok(names) = Channels::of(channel) else {
        return Ok(ChannelState { target: client.channel(channel).await?, rollout: None });
    };
    // There is seldom a rollout, and each row that is absent takes a second edge's word.
    let rows = match client.channels([channel, &names.release]).await? {
        [target, None] => [target, None, None],
        _ => client.channels(names.rows()).await?,
    };
    ChannelState::of_rows(rows).ok_or_else(|| ClientError::NotFound(channel.clone()))
}

fn installed_release(folder: &Path) -> Result<Option<Name>, Error> {
    if folder.is_dir() { Ok(Record::read(folder)?.release) } else { Ok(None) }
}

/// Stands for this folder on this machine. It needs no state, so a dry run, a preload and a first install
/// agree on it. It is sent to nobody. Blocks.
fn default_id(folder: &Path) -> Vec<u8> {
    let folder = std::path::absolute(folder).unwrap_or_default();
    let resolve =
        |above: &Path| Some(above.canonicalize().ok()?.join(folder.strip_prefix(above).ok()?));
    let folder = PathBuf::from_iter(&folder.ancestors().find_map(resolve).unwrap_or_default());
    let machine = fs::read("/etc/machine-id").unwrap_or_default();
    let host = gethostname::gethostname();
    codec::encode(&(machine, host.as_encoded_bytes(), folder.as_os_str().as_encoded_bytes()))
}

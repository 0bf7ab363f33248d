//! Which release a channel gives one install, while the studio rolls out a new one.

use std::fs;
use std::path::{Path, PathBuf};

use ridgeline_durable::blocking;
use ridgeline_proof::{Name, codec};
use ridgeline_release::STATE_FOLDER;
use ridgeline_release::rollout::{Channels, Share};

use crate::call::Options;
use crate::error::{Error, at};
use crate::fetch::optional;
use crate::record::Record;
use crate::site::replace_file;

/// The release that is meant for an install.
pub(crate) struct Assigned {
    pub release: Name,
    /// It is a rollout's, and not yet the channel's.
    pub is_ahead: bool,
}

pub(crate) async fn release_for(options: &Options, channel: &Name) -> Result<Assigned, Error> {
    let client = &options.client;
    let of_channel = |release| Ok(Assigned { release, is_ahead: false });
    let Ok(sides) = Channels::of(channel) else {
        return of_channel(client.channel(channel).await?);
    };
    let (mut present, mut next) = client.channel_and_optional(channel, &sides.release).await?;
    let folder = options.folder.clone();
    if next.is_none() && blocking(move || is_marked(&folder)).await {
        // One edge's word takes no install back. And a finish moves the channel before it ends the rollout,
        // so the channel is read last.
        next = optional(client.channel(&sides.release).await.map_err(Error::from))?;
        present = client.channel(channel).await?;
    }
    let Some(next) = next.filter(|next| *next != present) else { return of_channel(present) };

    let folder = options.folder.clone();
    let (installed, id) = blocking(move || (installed_release(&folder), default_id(&folder))).await;
    if installed?.as_ref() != Some(&next) {
        // The share may be a later rollout's by now, so the release is read with it.
        let both = client.channel_and_optional(&sides.share, &sides.release).await;
        let marker =
            optional(both.map_err(Error::from))?.filter(|(_, now)| now.as_ref() == Some(&next));
        let share = marker.and_then(|(marker, _)| Share::of_marker(&marker));
        let id = options.rollout_id.as_ref().map_or(&id[..], String::as_bytes);
        if !share.is_some_and(|share| share.includes(id, &next)) {
            return of_channel(present);
        }
    }
    Ok(Assigned { release: next, is_ahead: true })
}

/// An empty file that says that the install may have a rollout's release. It spares every other update a
/// second reading of its record.
fn mark_of(folder: &Path) -> PathBuf {
    folder.join(STATE_FOLDER).join("in-rollout")
}

pub(crate) fn is_marked(folder: &Path) -> bool {
    mark_of(folder).exists()
}

/// Call it before a commit that `is_ahead`, and after any other that follows a channel. Blocks.
pub(crate) fn set_mark(folder: &Path, is_ahead: bool) -> Result<(), Error> {
    let mark = mark_of(folder);
    let done = match (is_ahead, mark.exists()) {
        (true, false) => return replace_file(&mark, b""),
        (false, true) => fs::remove_file(&mark),
        _ => Ok(()),
    };
    done.map_err(at(&mark))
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

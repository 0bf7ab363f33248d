//! Picks a release's secret from those that a player holds.

use ridgeline_client::File;
use ridgeline_proof::Kind;
use ridgeline_release::limits::MANIFEST_BYTES_MAX;
use ridgeline_release::{Header, Secret};

use crate::base::error::Error;
use crate::fetch::fetcher::Fetcher;

/// The secret that opens `release`, or else the first, which is then refused as a wrong one. The header
/// is read only if there is a choice.
pub(crate) async fn choose(
    secrets: &[Secret],
    fetcher: &Fetcher,
    release: &File,
) -> Result<Option<Secret>, Error> {
    let mut fitting = None;
    if secrets.len() > 1 && release.binding().kind == Kind::Release {
        let start = fetcher.read_header(release, MANIFEST_BYTES_MAX).await?;
        let wanted = Header::decode(&start)?.secret_id();
        fitting = secrets.iter().find(|secret| Some(secret.id()) == wanted);
    }
    Ok(fitting.or(secrets.first()).cloned())
}

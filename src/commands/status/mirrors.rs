//! The mirrors in `status`: whether each works, and what edges have given it.

use indicatif::DecimalBytes;
use ridgeline_proof::MirrorUrl;
use ridgeline_watch::Reading;
use serde::Serialize;

use crate::mirror_check::MirrorCheck;
use crate::output::table;

/// Counts are sums over the edges, since each one's start. What a mirror has sent on, only it and launchers know.
#[derive(Serialize)]
pub(super) struct MirrorStatus {
    #[serde(flatten)]
    check: MirrorCheck,
    fetched_bytes: u64,
    refused: u64,
}

impl MirrorStatus {
    pub fn of(check: MirrorCheck, nodes: &[Reading]) -> Self {
        let is_own = |label: &str| label.parse::<MirrorUrl>().is_ok_and(|url| url == check.url);
        let count = |name| {
            let metrics = nodes.iter().filter_map(Reading::metrics);
            let samples = metrics.flat_map(|it| it.by_label(name, "mirror"));
            samples.filter(|(label, _)| is_own(label)).map(|(_, count)| count).sum::<f64>() as u64
        };
        Self { fetched_bytes: count("mirror_bytes"), refused: count("mirror_refusals"), check }
    }

    pub fn trouble(&self) -> Option<String> {
        let MirrorCheck { url, edge, is_known, error, .. } = &self.check;
        match (error, edge) {
            (Some(error), _) => Some(format!("{url}: it does not work from here: {error}\n")),
            (None, Some(edge)) if !is_known => Some(format!(
                "{url}: {edge} takes it for one player. Have it send its secret, or give `mirror add` its \
                 addresses with --from\n"
            )),
            _ => None,
        }
    }
}

/// Nothing if there is no mirror.
pub(super) fn describe(mirrors: &[MirrorStatus], nodes: &[Reading]) -> Option<String> {
    let rows = mirrors.iter().map(|MirrorStatus { check, fetched_bytes, refused }| {
        [
            check.url.to_string(),
            if check.error.is_none() { "yes" } else { "no" }.to_owned(),
            format!("{}%", check.share),
            DecimalBytes(*fetched_bytes).to_string(),
            refused.to_string(),
            check.folders.join(" "),
        ]
    });
    let heading = ["MIRROR", "WORKS", "SHARE", "FETCHED", "REFUSED", "FOLDERS"];
    let mut text = table(heading, rows);
    let metrics = nodes.iter().filter_map(Reading::metrics);
    let unknown: f64 = metrics.map(|it| it.sum_where("mirror_bytes", "mirror", "unknown")).sum();
    if unknown > 0.0 {
        let bytes = DecimalBytes(unknown as u64);
        text += &format!("Callers that edges do not know as mirrors have fetched {bytes} more.\n");
    }
    (!mirrors.is_empty()).then_some(text)
}

//! Whether a mirror works: one request through it to an edge, made as a launcher would.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use ridgeline_client::Client;
use ridgeline_proof::{Label, Mirror, MirrorUrl, Mirrors};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

/// It covers TLS to a far cache, and that cache's own new connection to a far edge.
const PATIENCE: Duration = Duration::from_secs(5);

/// What one mirror answered.
#[derive(Debug, Serialize)]
pub struct MirrorCheck {
    pub url: MirrorUrl,
    pub folders: Vec<String>,
    pub share: u8,
    /// The edge that it reached.
    pub edge: Option<Label>,
    /// Whether that edge took it for a mirror. Otherwise its fetches get one player's share.
    pub is_known: bool,
    pub wait_ms: Option<u64>,
    /// Why it does not work.
    pub error: Option<String>,
}

/// A mirror can make this up, so nothing of it is shown that is not a label.
#[derive(Deserialize)]
struct Answer {
    edge: Label,
    mirror: Option<MirrorUrl>,
}

impl MirrorCheck {
    /// Checks them all at once.
    pub async fn all(client: &Client, mirrors: &Mirrors) -> Vec<Self> {
        let check = async |mirror: &Mirror| {
            let began = Instant::now();
            let answer = match timeout(PATIENCE, client.check_mirror(&mirror.url)).await {
                Ok(answer) => answer.map_err(|error| error.to_string()),
                Err(_) => Err(format!("no answer in {PATIENCE:?}")),
            };
            Self::of(mirror, answer.as_deref().map_err(String::clone), began.elapsed())
        };
        join_all(mirrors.iter().map(check)).await
    }

    pub fn of(mirror: &Mirror, answer: Result<&[u8], String>, wait: Duration) -> Self {
        let read = |body| {
            let no_edge = |_| "its answer is not an edge's; check where it fetches from".to_owned();
            serde_json::from_slice::<Answer>(body).map_err(no_edge)
        };
        let (answer, error) = match answer.and_then(read) {
            Ok(answer) => (Some(answer), None),
            Err(error) => (None, Some(error)),
        };
        Self {
            url: mirror.url.clone(),
            folders: mirror.folders.clone(),
            share: mirror.share,
            // Mirrors that fetch from one address are taken for each other, which costs them nothing.
            is_known: answer.as_ref().is_some_and(|it| it.mirror.is_some()),
            wait_ms: answer.is_some().then_some(wait.as_millis() as u64),
            edge: answer.map(|it| it.edge),
            error,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_edges_answer_shows_that_a_mirror_works() {
        let url = "http://127.0.0.1:1".parse().unwrap();
        let mirror =
            Mirror { url, folders: Vec::new(), share: 0, addresses: Vec::new(), secret: None };
        for (body, works, is_known) in [
            (r#"{"edge": "edge-3", "mirror": "http://127.0.0.1:1"}"#, true, true),
            (r#"{"edge": "edge-3", "mirror": null}"#, true, false),
            (r#"{"edge": "\u001b[2J", "mirror": null}"#, false, false),
            ("<html>Welcome</html>", false, false),
        ] {
            let check = MirrorCheck::of(&mirror, Ok(body.as_bytes()), Duration::ZERO);
            assert_eq!((check.error.is_none(), check.is_known), (works, is_known), "{body}");
            assert_eq!(check.edge.is_some(), works);
        }
    }
}

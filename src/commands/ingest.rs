//! `ridgeline ingest`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result};
use ridgeline_frontend::{Certificate, HttpSettings};
use ridgeline_ingest::Gateway;
use ridgeline_proof::{Name, PublicKey};
use ridgeline_publisher::Publisher;
use ridgeline_ticket::Keys;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::watch;

use super::publish::{failed, until};
use crate::context::Context;
use crate::output::Report;
use crate::registry;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that all uploads must be under, such as /studio/replays
    #[arg(long)]
    folder: Name,
    /// Where to listen
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7390")]
    listen: SocketAddr,
    /// A public key that signs tokens, in hex. May be repeated
    #[arg(long, value_name = "KEY", required_unless_present = "token_keys")]
    public_key: Vec<PublicKey>,
    /// The same in PEM, or a JSON Web Key Set
    #[arg(long, value_name = "FILE")]
    token_keys: Vec<PathBuf>,
    /// Speak HTTPS, with this chain in PEM. It is read again every minute
    #[arg(long, value_name = "FILE", requires = "private_key")]
    certificate: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "certificate")]
    private_key: Option<PathBuf>,
    /// The longest upload
    #[arg(long, value_name = "SIZE", default_value = "1GiB", value_parser = |text: &str| parse_size::parse_size(text))]
    max_bytes: u64,
    /// Answer 503 when the registry or most origins make no progress for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    timeout: u64,
}

pub fn run(args: Args, context: &Context) -> Result<Report> {
    let texts = read_all(&args.token_keys);
    let (new_keys, keys) = watch::channel(Keys::load(&args.public_key, &args.token_keys)?);
    let files = args.token_keys.clone();
    std::thread::spawn(move || follow_keys(&files, texts, &new_keys));
    let mut certificate = None;
    if args.certificate.is_some() {
        let files = HttpSettings { certificate: args.certificate, private_key: args.private_key };
        certificate = Some(Certificate::load(&files, Default::default())?);
    }
    // Each upload has a socket and a file.
    rlimit::increase_nofile_limit(u64::MAX)?;
    let interrupted = context.catch_interrupts()?;
    tempfile::tempfile().context("cannot make a temporary file")?;
    context.block_on(async {
        let patience = Duration::from_secs(args.timeout);
        // The key must be for the names in the folder, and not for its own.
        let sample = args.folder.join("a")?;
        let publisher =
            Publisher::connect_for(context.config()?, &sample, patience).await.map_err(failed)?;
        let publisher = publisher.with_succession(context.config()?, &sample);
        publisher.registry().check_may_change().map_err(registry::failed)?;
        let listener = TcpListener::bind(args.listen)
            .await
            .with_context(|| format!("cannot listen on {}", args.listen))?;
        let tls = certificate.clone().map(Certificate::acceptor).transpose()?;
        let scheme = if tls.is_some() { "https" } else { "http" };
        let url = format!("{scheme}://{}", listener.local_addr()?);
        let text = format!("Taking uploads at {url}{}/. Ctrl-C stops it.", args.folder);
        context
            .output()
            .report(&Report::new(text, json!({"url": url, "key_id": publisher.key()})))?;
        if let Some(certificate) = certificate {
            tokio::spawn(keep_current(certificate));
        }
        let gateway = Gateway { publisher, folder: args.folder, keys, bytes_max: args.max_bytes };
        tokio::select! {
            never = gateway.serve(listener, tls) => match never {},
            () = until(interrupted) => Ok(Report::silent()),
        }
    })
}

fn read_all(files: &[PathBuf]) -> Vec<Option<Vec<u8>>> {
    files.iter().map(|file| std::fs::read(file).ok()).collect()
}

/// Loads the keys again whenever their `files` no longer have these `texts`.
fn follow_keys(files: &[PathBuf], mut texts: Vec<Option<Vec<u8>>>, keys: &watch::Sender<Keys>) {
    loop {
        std::thread::sleep(Duration::from_secs(1));
        let earlier = std::mem::replace(&mut texts, read_all(files));
        if texts != earlier {
            let (loaded, errors) = keys.borrow().reloaded(files);
            keys.send_replace(loaded);
            for error in errors {
                tracing::warn!("{error}; keeping that file's earlier keys");
            }
        }
    }
}

async fn keep_current(certificate: Arc<Certificate>) {
    loop {
        tokio::time::sleep(Duration::from_mins(1)).await;
        if let Err(error) = certificate.reload() {
            tracing::warn!("keeping the HTTPS certificate: {error}");
        }
    }
}

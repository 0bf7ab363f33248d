//! `ridgeline ticket`.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, anyhow, ensure};
use ed25519_dalek::pkcs8::spki::der::pem::LineEnding;
use ed25519_dalek::pkcs8::{DecodePrivateKey, EncodePrivateKey, EncodePublicKey, KeypairBytes};
use ed25519_dalek::{SigningKey, VerifyingKey};
use ridgeline_durable::folder_of;
use ridgeline_proof::{Name, PublicKey, SecretKey, random_bytes};
use ridgeline_ticket as ticket;
use serde_json::json;

use super::paywall::parse_folder;
use super::secret::write_new;
use crate::exit::Exit;
use crate::output::Report;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print the public half of a login service's key, first making the key if there is none
    Key {
        /// An Ed25519 private key, as PKCS #8 in PEM
        file: PathBuf,
        /// Also write the public half here, for `publisher set --ticket-keys`
        #[arg(long, value_name = "FILE")]
        public: Option<PathBuf>,
    },
    /// Print a ticket for one player
    Mint {
        /// Any text that is the same for all of this player's tickets
        #[arg(
            required = false,
            required_unless_present = "upload",
            default_value_if("upload", "true", "server")
        )]
        player: String,
        /// The login service's private key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// How long it holds
        #[arg(long, value_name = "N", default_value_t = 60)]
        minutes: u32,
        /// A paid folder that it opens. May be repeated
        #[arg(long, value_name = "FOLDER", value_parser = parse_folder)]
        names: Vec<String>,
        /// Make a game server's token for `ingest` instead, which can add names under the folder of --names
        #[arg(long, requires = "names")]
        upload: bool,
    },
    /// Say whether an edge would accept a ticket, and if not, why
    Check {
        /// The ticket
        ticket: String,
        /// The public key that edges list, in hex
        #[arg(long, value_name = "KEY", required_unless_present = "key_file")]
        public_key: Vec<PublicKey>,
        /// A public key in PEM, or a JSON Web Key Set
        #[arg(long, value_name = "FILE")]
        key_file: Vec<PathBuf>,
    },
}

pub fn run(args: Args) -> Result<Report> {
    match args.action {
        Action::Key { file, public } => {
            if !file.exists() {
                // Without the public half, which some libraries cannot read past.
                let key = KeypairBytes { secret_key: random_bytes(), public_key: None };
                let pem = key.to_pkcs8_pem(LineEnding::LF)?;
                let made =
                    fs::create_dir_all(folder_of(&file)).and_then(|()| write_new(&file, &pem));
                match made {
                    // Another run has made it, and printed its public half.
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                    made => made.with_context(|| format!("cannot write {}", file.display()))?,
                }
            }
            let key = read_key(&file)?.public();
            if let Some(path) = public {
                let pem = VerifyingKey::from_bytes(&key.0)?.to_public_key_pem(LineEnding::LF)?;
                if !fs::read_to_string(&path).is_ok_and(|there| there == pem) {
                    write_new(&path, &pem)
                        .with_context(|| format!("cannot write {}", path.display()))?;
                }
            }
            Ok(Report::new(
                format!("[serve]\nticket_keys = [\"{key}\"]"),
                json!({"public_key": key}),
            ))
        }
        Action::Mint { player, key, minutes, names, upload } => {
            let expires = ticket::unix_time() + 60 * u64::from(minutes);
            let key = read_key(&key)?;
            let ticket = if upload {
                let [folder] = &names[..] else {
                    return Err(Exit::Usage.because(anyhow!("a token for uploads has one folder")));
                };
                let folder: Name =
                    folder.trim_end_matches('/').parse().map_err(|why| Exit::Usage.because(why))?;
                ensure!(
                    60 * u64::from(minutes) <= ticket::upload::LIFE_SECONDS_MAX,
                    ticket::upload::Denied::TooLasting
                );
                ticket::upload::mint(&key, &player, &folder, expires)
            } else if names.is_empty() {
                ticket::mint(&key, &player, expires)?
            } else {
                ticket::mint_for_names(&key, &player, &names, expires)?
            };
            Ok(Report::new(&ticket, json!({"ticket": ticket, "expires": expires})))
        }
        Action::Check { ticket, public_key, key_file } => {
            let keys = ticket::Keys::load(&public_key, &key_file)?;
            let shown = ticket::Shown::parse(ticket.as_bytes())?;
            let player = shown.check(&keys, ticket::unix_time())?;
            ensure!(
                shown.signer().is_none(),
                "edges check a ticket that has the claim ridgeline_key against that key of the publisher, \
                 and never against a login service's; leave the claim out"
            );
            let mut text = format!("a valid ticket for {player:?}");
            if !shown.folders().is_empty() {
                text += &format!(", which opens {:?}", shown.folders());
            }
            if shown.needs_proof() {
                text += " only together with its key";
            }
            Ok(Report::new(text, json!({"player": player, "names": shown.folders()})))
        }
    }
}

fn read_key(path: &Path) -> Result<SecretKey> {
    let pem =
        fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    // The parser allows none of the white space that pasting adds.
    let lines = pem.trim_start_matches('\u{feff}').lines().map(str::trim);
    let pem = Vec::from_iter(lines.filter(|it| !it.is_empty())).join("\n");
    let key = SigningKey::from_pkcs8_pem(&pem)
        .with_context(|| format!("{} is not an Ed25519 private key in PEM", path.display()))?;
    Ok(SecretKey::from_seed(key.to_bytes()))
}

//! The options of `publisher set` that say which folders need a ticket.

use std::path::PathBuf;

use anyhow::{Result, anyhow, ensure};
use ridgeline_draft::Access;
use ridgeline_proof::limits::PAYWALL_BYTES_MAX;
use ridgeline_proof::{Label, Name, Paywall, Publisher as Account, SecretKey, Tables, codec};
use ridgeline_publisher::{DeltaPremise, Publisher};
use ridgeline_registry_client::{Error, Refusal, RegistryClient};
use ridgeline_release::release_of_delta;
use ridgeline_ticket::Keys;

use super::paid_folders;
use crate::context::Context;
use crate::exit::Exit;
use crate::registry;

#[derive(clap::Args)]
pub struct PaywallArgs {
    /// The public keys of its login service, as PEM or a JSON Web Key Set. They replace any earlier ones
    #[arg(long, value_name = "FILE")]
    ticket_keys: Option<PathBuf>,
    /// Serve the names in this folder only with a ticket that covers them. May be repeated
    #[arg(long, value_name = "FOLDER", value_parser = parse_folder)]
    require_ticket: Vec<String>,
    /// Delete the earlier deltas that would show parts of those folders. Players do without them
    // It has no gain to measure. Off, because a deleted delta is gone for good, and updates that
    // used it grow. Turn it on to sell a folder that has been free. See journal/paid-folders.md.
    #[arg(long, requires = "require_ticket")]
    pub delete_deltas: bool,
    /// Take back an earlier --require-ticket. May be repeated
    #[arg(long, value_name = "FOLDER", value_parser = parse_folder)]
    no_ticket: Vec<String>,
}

/// A name or `/publisher`, perhaps with a last slash.
pub fn parse_folder(text: &str) -> Result<String, String> {
    let folder = text.strip_suffix('/').unwrap_or(text);
    if folder.contains('*') {
        return Err("a folder covers all that is under it, so give it with no *".to_owned());
    }
    format!("{folder}/x").parse::<Name>().map_err(|error| error.to_string())?;
    Ok(folder.to_owned())
}

impl PaywallArgs {
    /// Checks that the folders which it names hold what they are meant to. `tables` are not known where
    /// the root key is offline.
    pub fn check(
        &self,
        new: Option<&Paywall>,
        tables: Option<&Tables>,
        context: &Context,
    ) -> Result<()> {
        let folders = &self.require_ticket;
        let Some((new, tables)) = new.zip(tables).filter(|_| !folders.is_empty()) else {
            return folders.iter().try_for_each(|folder| paid_folders::check_spaces(folder));
        };
        let operator = registry::as_operator(context.config()?)?;
        folders.iter().try_for_each(|folder| {
            context.block_on(paid_folders::check(folder, new, tables, &operator))
        })
    }

    /// The rules that follow from the `old` ones, which are not known where the root key is offline.
    pub fn apply(&self, publisher: &Label, old: Option<Paywall>) -> Result<Option<Paywall>> {
        let usage = |text: String| Err(Exit::Usage.because(anyhow!(text)));
        for folder in self.require_ticket.iter().chain(&self.no_ticket) {
            if folder.split('/').nth(1) != Some(publisher.as_str()) {
                return usage(format!("{folder} is not a folder of /{publisher}"));
            }
        }
        for folder in &self.no_ticket {
            if self.require_ticket.contains(folder) {
                return usage(format!("{folder} cannot both need a ticket and need none"));
            }
            if old.as_ref().is_some_and(|old| !old.folders.contains(folder)) {
                return usage(format!("{folder} has no --require-ticket to take back"));
            }
        }
        let mut paywall = old.unwrap_or_default();
        if let Some(file) = &self.ticket_keys {
            paywall.keys = Keys::text_for_account(file)?;
        }
        paywall.folders.extend(self.require_ticket.clone());
        paywall.folders.retain(|folder| !self.no_ticket.contains(folder));
        paywall.folders.sort();
        paywall.folders.dedup();
        paywall.opened = self.no_ticket.clone();
        if paywall.keys.is_empty() && !paywall.folders.is_empty() {
            return usage(
                "--require-ticket needs --ticket-keys, or no ticket could open it".into(),
            );
        }
        let length = codec::encode(&paywall).len();
        ensure!(
            length <= PAYWALL_BYTES_MAX,
            "the keys and the folders take {length} bytes, and an account has room for {PAYWALL_BYTES_MAX}"
        );
        Ok(Some(paywall).filter(|paywall| *paywall != Paywall::default()))
    }
}

/// Reads the rules for a delta from `base` to `release`. The inner error says that there may be none.
pub async fn check_delta(
    publisher: &Publisher,
    base: &Name,
    release: &Name,
) -> Result<Result<DeltaPremise>> {
    let paywall = publisher.paywall().await.map_err(super::publish::failed)?;
    Ok(match paywall.folder_left(base, release) {
        Some(folder) => Err(Exit::Usage.because(anyhow!(
            "{folder} needs a ticket, and a delta from {base} to {release} would show parts of it"
        ))),
        None => Ok(DeltaPremise { base: base.clone(), release: release.clone(), paywall }),
    })
}

/// Whom edges serve a delta's base to.
pub fn access(premise: &DeltaPremise) -> Access {
    match premise.paywall.folders_with(&premise.base).next() {
        Some(_) => Access::Paid,
        None => Access::Free,
    }
}

/// Commits all that `account` changes in `old`, but for its paywall. If the registry refuses any of that,
/// no delta has been deleted yet.
pub async fn set_all_but_paywall(
    operator: &RegistryClient,
    root: &SecretKey,
    old: &Account,
    account: &mut Account,
) -> Result<(), Error> {
    let rest = Account { paywall: old.paywall.clone(), ..account.clone() };
    if rest != (Account { serial: rest.serial, ..old.clone() }) {
        operator.set_publisher(root.sign(&rest)).await?;
        account.serial += 1;
    }
    Ok(())
}

/// Commits an account, after deleting the deltas that the registry refuses it for. Returns those.
pub async fn set_deleting_deltas(
    operator: &RegistryClient,
    root: &SecretKey,
    account: &Account,
) -> Result<Vec<Name>, Error> {
    let mut deleted = Vec::new();
    loop {
        let deltas = match operator.set_publisher(root.sign(account)).await {
            Err(Error::Refused(Refusal::DeltasShowPaid(deltas))) => deltas,
            outcome => return outcome.map(|()| deleted),
        };
        // The list is the leader's word, so it must not have the root key delete anything else.
        let may_go = |delta: &Name| {
            delta.publisher() == account.name
                && release_of_delta(delta).is_some()
                && !deleted.contains(delta)
        };
        if deltas.is_empty() || !deltas.iter().all(may_go) {
            return Err(Error::Unexpected);
        }
        // The account may yet fail, and the deltas are then gone all the same.
        for delta in &deltas {
            tracing::info!("deleting {delta}");
        }
        operator.purge(&deltas).await?;
        deleted.extend(deltas);
    }
}

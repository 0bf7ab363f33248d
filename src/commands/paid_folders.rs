//! Catches a paid folder that would leave free what it is meant to sell.
//!
//! A ticket is needed by the name of the file that is served. So a folder that is spelt otherwise than
//! its content, or that has only a channel to it, closes nothing.

use anyhow::{Result, anyhow};
use ridgeline_proof::{Name, Paywall, Tables};
use ridgeline_registry_client::{Error, NameState, RegistryClient};
use ridgeline_release::folded;

use crate::exit::Exit;
use crate::registry::failed;

/// Checks a `folder` that is to become paid by `paywall`.
pub async fn check(
    folder: &str,
    paywall: &Paywall,
    tables: &Tables,
    registry: &RegistryClient,
) -> Result<()> {
    let free = free_channel(folder, paywall, tables);
    if has_names(folder, registry).await.map_err(failed)? {
        // What is in the folder must not stay free on a channel's account.
        free.inspect(|free| tracing::warn!("{free}"));
    } else if let Some(free) = free {
        return Err(Exit::Usage.because(anyhow!(free)));
    } else if let Some(meant) = other_spelling(folder, paywall, registry).await.map_err(failed)? {
        return Err(Exit::Usage.because(anyhow!(
            "nothing is published in {folder:?}, and {meant:?} would stay free; give that"
        )));
    } else {
        check_spaces(folder)?;
        tracing::warn!(
            "nothing is published in {folder} yet. Only that name and those that begin with \
                 {folder}/ will need a ticket"
        );
    }
    Ok(())
}

/// Describes a channel in `folder` whose release needs no ticket.
fn free_channel(folder: &str, paywall: &Paywall, tables: &Tables) -> Option<String> {
    let mut channels = tables.channels.rows().filter(|row| row.channel.is_within(folder));
    let row = channels.find(|row| !paywall.covers(&row.release))?;
    Some(format!(
        "the channel {} points to {}, which stays free, since a channel neither opens nor closes \
         anything; give the folder that has its releases",
        row.channel, row.release
    ))
}

/// For accounts that were signed offline, and are in force by now.
#[cfg(unix)]
pub async fn check_submitted(
    publishers: &[ridgeline_proof::Label],
    registry: &RegistryClient,
) -> Result<()> {
    use anyhow::Context as _;
    use ridgeline_registry_client::Refusal;

    let context = "the changes are committed, but a paid folder did not pass its check";
    let tables = registry.tables().await.map_err(failed).context(context)?;
    let accounts = tables.publishers.rows().filter(|account| publishers.contains(&account.name));
    for paywall in accounts.filter_map(|account| account.paywall.as_ref()) {
        for folder in &paywall.folders {
            if let Err(Error::Refused(Refusal::Forbidden)) = has_names(folder, registry).await {
                free_channel(folder, paywall, &tables).inspect(|free| tracing::warn!("{free}"));
                tracing::warn!(
                    "a relay cannot check {folder}; submit this as an origin or a replica too"
                );
            } else if let Some(free) = free_channel(folder, paywall, &tables)
                && tables.channels.rows().all(|row| row.channel.as_str() != folder)
            {
                // Each account repeats the older folders, and a studio may have put this channel in one.
                tracing::warn!("{free}");
            } else {
                check(folder, paywall, &tables, registry).await.context(context)?;
            }
        }
    }
    Ok(())
}

/// All that can be checked with no registry to ask.
pub fn check_spaces(folder: &str) -> Result<()> {
    match folder.split('/').all(|part| part == part.trim()) {
        true => Ok(()),
        false => Err(Exit::Usage.because(anyhow!(
            "a part of {folder:?} begins or ends with a space; give the folder without it"
        ))),
    }
}

/// Refuses to publish a release that is free for a channel in a paid folder.
pub async fn check_channel(
    tables: &Tables,
    channel: &Name,
    release: &Name,
    registry: &RegistryClient,
) -> Result<()> {
    let paywall = tables.publishers.get(&channel.publisher()).and_then(|it| it.paywall.as_ref());
    if paywall.is_some_and(|paywall| paywall.covers(channel) && !paywall.covers(release))
        && registry.see_channel(channel).await.map_err(failed)?.release.as_ref() != Some(release)
    {
        return Err(Exit::Usage.because(anyhow!(
            "{channel} is in a paid folder, but {release} is in none and would be free. Have the \
             operator give --require-ticket for it first. If it is meant to be free, publish it \
             with no --channel, and then run `channel set`"
        )));
    }
    Ok(())
}

/// Whether `folder` is a name, or has a live one under it.
pub async fn has_names(folder: &str, registry: &RegistryClient) -> Result<bool, Error> {
    let itself = registry.look_up(&Vec::from_iter(folder.parse::<Name>())).await?;
    if itself.iter().any(|state| matches!(state, NameState::Bound(_))) {
        return Ok(true);
    }
    let mut after = None;
    loop {
        let page = registry.list(&format!("{folder}/"), after).await?;
        if !page.bindings.is_empty() || page.next.is_none() {
            return Ok(!page.bindings.is_empty());
        }
        after = page.next;
    }
}

/// A free folder with names that differs from `folder` only in case, accents' encoding or outer spaces.
async fn other_spelling(
    folder: &str,
    paywall: &Paywall,
    registry: &RegistryClient,
) -> Result<Option<String>, Error> {
    let mut parts = folder.split('/').skip(1);
    let mut alike = vec![format!("/{}", parts.next().unwrap_or_default())];
    for part in parts {
        let mut deeper = Vec::new();
        for parent in &alike {
            deeper.extend(children_like(parent, part, registry).await?);
        }
        alike = deeper;
    }
    Ok(alike.into_iter().find(|found| found.parse().is_ok_and(|name| !paywall.covers(&name))))
}

async fn children_like(
    parent: &str,
    part: &str,
    registry: &RegistryClient,
) -> Result<Vec<String>, Error> {
    let prefix = format!("{parent}/");
    let child_of =
        |name: &Name| Some(name.as_str().strip_prefix(&prefix)?.split('/').next()?.to_owned());
    let wanted = folded(part.trim());
    let mut found = Vec::new();
    let mut after = None;
    loop {
        let page = registry.list(&prefix, after).await?;
        for child in page.bindings.iter().filter_map(|binding| child_of(&binding.name)) {
            let path = format!("{prefix}{child}");
            if folded(child.trim()) == wanted && !found.contains(&path) {
                found.push(path);
            }
        }
        let Some(last) = page.next else { return Ok(found) };
        // The rest of a folder, which may have millions of names, is passed over.
        let child = child_of(&last).unwrap_or_default();
        let inside = format!("{prefix}{child}/");
        let is_undecided = folded(child.trim()) == wanted && found.is_empty();
        after = match format!("{inside}{}", char::MAX).parse::<Name>() {
            Ok(end) if last.as_str().starts_with(&inside) && !is_undecided => Some(end.max(last)),
            _ => Some(last),
        };
    }
}

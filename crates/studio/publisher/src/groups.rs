//! Splits work by origin group, since an upload and its commit go to one group.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use ridgeline_proof::{Kind, Name, Publisher as Account};
use ridgeline_registry_client::Refusal;

use crate::publisher::{Mode, Sources};
use crate::{Error, Published, Publisher};

/// The items that may share an upload, in their order.
pub(crate) fn by_group<T>(
    account: &Account,
    items: impl IntoIterator<Item = T>,
    name: impl Fn(&T) -> &Name,
) -> Vec<Vec<T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for item in items {
        groups.entry(account.spread_group(name(&item))).or_default().push(item);
    }
    groups.into_values().collect()
}

impl Publisher {
    /// Also says of each source whether its name is new.
    pub(crate) async fn publish_sources(
        &self,
        sources: Sources,
        mode: Mode,
    ) -> Result<(Published, Vec<bool>), Error> {
        let has_release = sources.iter().any(|source| source.item.kind == Kind::Release);
        if has_release || self.terms.statement.is_some() {
            return self.publish_in_one_group(sources, mode).await;
        }
        let tables = self.heard.tables.lock().clone();
        match self.publish_by_group(self.account(&tables)?, &sources, mode).await {
            // A folder has been spread since the account was last read.
            Err(error) if error.refusal() == Some(&Refusal::SeveralGroups) => {
                let tables = self.own_tables().await?;
                self.publish_by_group(self.account(&tables)?, &sources, mode).await
            }
            outcome => outcome,
        }
    }

    async fn publish_by_group(
        &self,
        account: &Account,
        sources: &Sources,
        mode: Mode,
    ) -> Result<(Published, Vec<bool>), Error> {
        let groups = by_group(account, sources.iter().enumerate(), |(_, source)| &source.item.name);
        if groups.len() <= 1 {
            return self.publish_in_one_group(sources.clone(), mode).await;
        }
        let mut uploads = Vec::new();
        for group in &groups {
            let sources = group.iter().map(|&(_, source)| source.clone()).collect();
            uploads.push(self.publish_in_one_group(sources, mode));
        }
        let mut all = Published::default();
        let mut placed = Vec::new();
        for (outcome, group) in join_all(uploads).await.into_iter().zip(groups) {
            let (part, is_new) = outcome?;
            all.new_names += part.new_names;
            all.new_trees += part.new_trees;
            all.new_bytes += part.new_bytes;
            all.bytes_to_send += part.bytes_to_send;
            all.bytes_sent += part.bytes_sent;
            placed.extend(
                group.into_iter().map(|(at, _)| at).zip(part.bindings.into_iter().zip(is_new)),
            );
        }
        placed.sort_by_key(|(at, _)| *at);
        let (bindings, is_new) = placed.into_iter().map(|(_, outcome)| outcome).unzip();
        Ok((Published { bindings, ..all }, is_new))
    }
}

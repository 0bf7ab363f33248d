//! Answers the fetches of other origins. Each byte is checked before it is sent.

use std::io;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use ridgeline_control::{Link, LinkError};
use ridgeline_proof::{Hash, Label, Member, Role, lab};
use ridgeline_upload::limits::REQUEST_TREES_MAX;
use ridgeline_upload::{Described, Fetch, Ranges};

use crate::store::{Checked, TreeRow, span};
use crate::{Replica, handovers, transfer};

/// Whose trees another origin may have.
#[derive(Clone)]
enum Access {
    /// It is of the same group.
    All,
    /// Its group has inherited the names of these publishers.
    Only(Arc<[Label]>),
}

impl Access {
    /// `None` for one that has no business here.
    fn of(replica: &Replica, peer: &Member, group: &Label) -> Option<Self> {
        let view = replica.follower.view();
        if view.as_ref().is_some_and(|view| !view.tables.admits(peer)) {
            return None;
        }
        if *group == replica.group {
            return Some(Self::All);
        }
        let tables = &view?.tables;
        let inherited = handovers::passed(tables, &replica.group, group);
        if inherited.is_empty() && handovers::passed(tables, group, &replica.group).is_empty() {
            return None;
        }
        Some(Self::Only(inherited.into()))
    }

    fn read(
        &self,
        replica: &Replica,
        root: Hash,
        wanted: Ranges,
    ) -> impl Future<Output = io::Result<Option<Checked>>> + use<> {
        let access = self.clone();
        let allows = move |checked: &Checked| match access {
            Self::All => true,
            Self::Only(some) => some.contains(&checked.located.header.layout.publisher()),
        };
        replica.blocking(move |replica| Ok(replica.good_bytes(&root, &wanted)?.filter(allows)))
    }
}

pub async fn serve(replica: &Replica, link: Link, peer: &Member) -> Result<(), LinkError> {
    let (mut reader, mut writer) = link.split();
    loop {
        reader.next_length().await?;
        let group = peer.group.as_ref().filter(|_| peer.role == Role::Origin);
        let group = group.ok_or(LinkError::Stranger)?;
        let access = Access::of(replica, peer, group).ok_or(LinkError::Stranger)?;
        match reader.recv().await? {
            Fetch::Describe(roots) if roots.len() <= REQUEST_TREES_MAX => {
                for root in roots {
                    let checked = access.read(replica, root, Ranges::default()).await?;
                    let header = checked.map(|checked| checked.located.header);
                    writer.send::<Described>(&header.map(|it| (it.layout, it.sketch))).await?;
                }
            }
            Fetch::Read(reads) if reads.len() <= REQUEST_TREES_MAX => {
                let check = |(root, ranges): (Hash, Ranges)| {
                    let checked = access.read(replica, root, ranges.clone());
                    async { (checked.await, ranges) }
                };
                let mut checks = stream::iter(reads).map(check).buffered(2);
                while let Some((checked, ranges)) = checks.next().await {
                    let checked = checked?.filter(|it| ranges.end() as usize <= it.payloads.len());
                    writer.send(&checked.is_some()).await?;
                    let Some(mut checked) = checked else { continue };
                    if lab::switch("alter-supplies") {
                        checked.payloads.reverse();
                    }
                    for range in ranges.iter() {
                        transfer::send(&mut writer, &checked.payloads[span(range)]).await?;
                    }
                }
            }
            Fetch::Absent(roots) if roots.len() <= REQUEST_TREES_MAX => {
                writer.send(&replica.blocking(|it| it.store.absent(roots)).await?).await?;
            }
            Fetch::Gaps(roots) if roots.len() <= REQUEST_TREES_MAX => {
                let rows = replica.blocking(move |replica| replica.store.rows(&roots)).await?;
                let gaps = |row: Option<TreeRow>| Some(row?.stored?.gaps);
                let gaps = rows.into_iter().map(|row| gaps(row).unwrap_or_default());
                writer.send(&Vec::from_iter(gaps)).await?;
            }
            Fetch::Hashes(root) => {
                let checked = access.read(replica, root, Ranges::default()).await?;
                writer.send(&checked.map(|checked| checked.located.header.hashes)).await?;
            }
            Fetch::Inherited(publisher) => {
                writer.send(&handovers::uncopied(replica, publisher, group.clone()).await).await?;
            }
            _ => return Err(LinkError::Malformed),
        }
    }
}

//! Faults whose steps depend on what the nodes report.

use std::time::{Duration, Instant};

use anyhow::Result;
use ridgeline_proof::{Label, Role};
use ridgeline_watch::probe;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::Rig;
use super::forgetting::{forget_an_acknowledgement, is_healthy, leader_first};
use crate::content::STAMP;
use crate::faults::Fault;
use crate::history::What;
use crate::judge::Promise;
use crate::limits::{HEALTH_POLL, RETRY, WRITE_PATIENCE};
use crate::scene::Title;

impl Rig {
    /// The replicas' ids, the leader's first.
    pub async fn replicas(&self) -> Result<Vec<Label>> {
        Ok(leader_first(&self.nodes).await?.iter().map(|node| node.id.clone()).collect())
    }

    /// Keeps a small disk full for `span`, whatever its node deletes. A replica may end on that, as
    /// the manual says, and is started again.
    pub async fn fill_disk(&self, id: &str, span: Duration) -> Result<()> {
        let (disk, node, end) =
            (&self.small_disks[id], id.parse::<Label>()?, Instant::now() + span);
        let is_replica = self.node(&node)?.role == Role::Registry;
        self.machines.lock().await.may_end.extend(is_replica.then(|| node.clone()));
        let mut was_full = false;
        while Instant::now() < end {
            was_full |= block_in_place(|| disk.fill()).is_ok();
            sleep(3 * RETRY).await;
        }
        anyhow::ensure!(was_full, "the disk of {id} could not be filled");
        self.scene.recorder.note(What::Fault { kind: "full-disk".into(), node });
        block_in_place(|| disk.make_room())?;
        if is_replica {
            let mut machines = self.machines.lock().await;
            block_in_place(|| machines.cluster.restart(id))?;
            machines.may_end.clear();
        }
        Ok(())
    }

    /// Empties each disk in turn, the moment that the node before says that it lacks nothing.
    pub(super) async fn replace_disks(&self, nodes: &[Label]) -> Result<()> {
        self.wait_until_whole(nodes).await?;
        for id in nodes {
            let acked = self.scene.acked();
            self.empty_disk(id).await?;
            self.wait_until_whole(std::slice::from_ref(id)).await?;
            if self.node(id)?.role == Role::Origin {
                self.require_on_disk(id, &acked).await?;
            }
        }
        Ok(())
    }

    /// Repair is often quicker than the next restart, and would hide a false claim to be whole. So
    /// the origin is frozen, and its disk searched.
    async fn require_on_disk(&self, id: &Label, titles: &[Title]) -> Result<()> {
        let machines = self.machines.lock().await;
        machines.cluster.pause(id.as_str())?;
        let (seeds, _) = self.search_disk(id);
        machines.cluster.resume(id.as_str())?;
        let is_stamped = |title: &&Title| title.content.length >= 2 * STAMP.len() as u64;
        let lacking = titles.iter().filter(is_stamped).find(|it| !seeds.contains(&it.content.seed));
        let name = lacking.map(|title| format!(": it lacks {}", title.name)).unwrap_or_default();
        let goal = format!("{id} is whole when it says so{name}");
        self.scene.recorder.note(What::Demand {
            promise: Promise::P2,
            goal,
            met: lacking.is_none(),
        });
        // The next step would empty a disk that this one has yet to copy.
        anyhow::ensure!(lacking.is_none(), "{id} said too early that it is whole");
        Ok(())
    }

    pub(super) async fn forget_an_acknowledgement(&self) -> Result<()> {
        let wipe = async |id: &str| {
            let node = id.parse::<Label>()?;
            self.scene
                .recorder
                .note(What::Fault { kind: "forgotten-ack".into(), node: node.clone() });
            self.empty_disk(&node).await
        };
        let cluster = (&self.scene.config, &self.nodes[..]);
        let lost = forget_an_acknowledgement(&self.network, cluster, wipe).await?;
        let goal = "an acknowledged grant is kept".to_owned();
        self.scene.recorder.note(What::Demand { promise: Promise::P2, goal, met: !lost });
        // A registry that has forked may never answer again.
        anyhow::ensure!(!lost, "the registry has forked");
        Ok(())
    }

    async fn empty_disk(&self, id: &Label) -> Result<()> {
        self.change(&Fault::EmptyDisk, id, true).await?;
        self.change(&Fault::EmptyDisk, id, false).await
    }

    /// Goes by what the manual tells an operator to look at.
    async fn wait_until_whole(&self, nodes: &[Label]) -> Result<()> {
        let deadline = Instant::now() + WRITE_PATIENCE;
        for id in nodes {
            let (node, mut entries) = (self.node(id)?, None);
            let mut has_trees = || {
                block_in_place(|| probe::metrics(node.admin)).is_ok_and(|page| {
                    entries = entries.or(page.known_entries());
                    page.has_trees(entries)
                })
            };
            while !(is_healthy(node) && (node.role != Role::Origin || has_trees())) {
                anyhow::ensure!(Instant::now() < deadline, "{id} never said that it is whole");
                sleep(HEALTH_POLL).await;
            }
        }
        Ok(())
    }
}

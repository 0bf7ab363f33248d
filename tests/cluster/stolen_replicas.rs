//! What is left of a stolen replica's lies once the operator has expelled it.

use std::collections::HashSet;

use ridgeline_control::{Admission, Credential, Identity, Link, Listener, Purpose, dial};
use ridgeline_node::NodeFile;
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::merkle::Frontier;
use ridgeline_proof::{
    Attestation, Bulletin, Hash, Member, NoncePath, Role, Standing, Tables, era,
};
use ridgeline_wire::follow::{CatalogueRequest, ReplicasReply, Round, RoundReply, RoundRequest};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::common::{Overlay, eventually};

const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
const STOLEN: &str = "registry-0";

fn small() -> Overlay {
    Overlay::start_with(|plan| (plan.origins, plan.cores, plan.edges) = (1, 1, 1))
}

fn identity(overlay: &Overlay, id: &str) -> Identity {
    NodeFile::load(&overlay.operator().node_file(&id.parse().unwrap())).unwrap().identity().unwrap()
}

async fn as_the_core(overlay: &Overlay, replica: &str, purpose: Purpose) -> Link {
    let address = overlay.node(replica).unwrap().control;
    dial(&identity(overlay, "core-0"), address, purpose).await.unwrap()
}

/// The registry's state, but that the other replicas are expelled and no publisher has a key.
async fn false_state(overlay: &Overlay) -> (Bulletin, Tables) {
    let none = Tables::default();
    let request = RoundRequest { nonce: Hash::ZERO, have: none.head(), urgent: true };
    let mut link = as_the_core(overlay, overlay.leader(&REPLICAS), Purpose::Rounds).await;
    let round = link.call::<_, RoundReply>(&request).await.unwrap().unwrap();
    let tables = none.merge(round.changes).unwrap();
    let honest = tables.serving_as(Role::Registry).filter(|it| it.id.as_str() != STOLEN);
    let expel = |it: &Member| Member { standing: Standing::Expelled, serial: 99, ..it.clone() };
    let members = tables.members.with_all(honest.map(expel)).unwrap();
    let tables = Tables { members, keys: none.keys, ..tables };
    let bulletin = round.attestation.bulletin.peek_unverified().unwrap();
    (Bulletin { tables: tables.head(), ..bulletin }, tables)
}

/// Answers rounds in the stolen replica's place, until the core and the origin have its tables.
async fn mislead(overlay: &Overlay, bulletin: Bulletin, tables: Tables) {
    let (thief, address) = (identity(overlay, STOLEN), overlay.node(STOLEN).unwrap().control);
    let (everyone, metrics) = (Admission::members(|_| true), &mut Default::default());
    let mut listener = Listener::bind(address, thief.clone(), everyone, metrics).await.unwrap();
    let (misled, mut heard) = watch::channel(HashSet::new());
    let answer = async move |mut link: Link| {
        let Credential::Node(replica) = thief.credential() else { unreachable!() };
        while link.purpose() == Purpose::Rounds
            && let Ok(RoundRequest { nonce, have, .. }) = link.recv().await
        {
            if have == bulletin.tables {
                misled.send_modify(|it| _ = it.insert(link.peer().member().unwrap().role));
            }
            let bulletin = thief.secret().sign(&Bulletin { nonces: nonce, ..bulletin });
            let attestation =
                Attestation { bulletin, replica: replica.clone(), path: NoncePath::default() };
            let round = Round { attestation, changes: tables.changes_since(&have) };
            let _ = link.send::<RoundReply>(&Ok(round)).await;
        }
    };
    tokio::spawn(async move {
        loop {
            let (link, answer) = (listener.accept().await, answer.clone());
            tokio::spawn(async move { answer(link).await });
        }
    });
    let both = heard.wait_for(|it| it.contains(&Role::Core) && it.contains(&Role::Origin));
    tokio::time::timeout(std::time::Duration::from_secs(60), both).await.unwrap().unwrap();
}

fn every_node_returns_after(lie: fn(Bulletin) -> Bulletin, restarts: bool) {
    let (mut overlay, thief) = (small(), Runtime::new().unwrap());
    overlay.publish("/studio/kept", b"kept");
    let behind = || overlay.metrics("origin-0").unwrap().sum("origin_whole_entries") == 0.0;
    eventually("the origin has indexed it", || !behind());
    let (bulletin, tables) = thief.block_on(false_state(&overlay));
    REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
    thief.block_on(mislead(&overlay, lie(bulletin), tables));
    // The core gives it no other bulletins now, but for one that is under way.
    let rounds = || overlay.metrics("edge-0").unwrap().sum("follower_rounds_total");
    let before = rounds();
    eventually("the edge is misled", || rounds() >= before + 3.0);
    if restarts {
        drop(thief);
        ["origin-0", "core-0", "edge-0"].iter().for_each(|id| overlay.restart(id).unwrap());
    }
    REPLICAS[1..].iter().for_each(|id| overlay.restart(id).unwrap());
    REPLICAS[1..].iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    overlay.line(&format!("overlay expel {STOLEN} --force")).succeeds();

    for id in ["origin-0", "core-0", "edge-0"] {
        let log = overlay.path(&format!("cluster/logs/{id}.log"));
        let is_back = || std::fs::read_to_string(&log).unwrap().contains("a former replica's");
        eventually(&format!("{id} is back"), is_back);
        overlay.wait_until_healthy(id).unwrap();
    }
    overlay.publish("/studio/later", b"later");
    for name in ["kept", "later"] {
        assert_eq!(overlay.get(&format!("/studio/{name}"), &[]).unwrap(), name.as_bytes());
    }
}

#[test]
fn restarted_nodes_return_from_a_thief_that_ran_ahead_in_the_true_era() {
    every_node_returns_after(|it| Bulletin { sequence: 1 << 60, ..it }, true);
}

#[test]
fn nodes_leave_a_running_thief_that_began_an_era_with_no_names_and_the_origin_has_kept_them() {
    let lie = |it: Bulletin| Bulletin {
        era: era::after(it.era, 0),
        catalogue: Head::of(&Frontier::default()),
        ..it
    };
    every_node_returns_after(lie, false);
}

/// Its index is level with both catalogues, so nothing but the era tells it to start again.
#[test]
fn an_origin_signs_receipts_again_after_a_thiefs_era_with_the_same_names() {
    every_node_returns_after(|it| Bulletin { era: era::after(it.era, 0), ..it }, false);
}

#[test]
fn the_signature_on_a_leaders_expulsion_reaches_the_next_leader() {
    let mut overlay = small();
    REPLICAS.iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    let leader = overlay.leader(&REPLICAS);
    overlay.line(&format!("overlay expel {leader} --force")).succeeds();
    let has_it = async |replica| {
        let mut link = as_the_core(&overlay, replica, Purpose::Catalogue).await;
        let ReplicasReply(records) = link.call(&CatalogueRequest::Replicas).await.unwrap();
        records.iter().any(|it| it.peek_unverified().unwrap().is_expelled())
    };
    let (runtime, mut others) =
        (Runtime::new().unwrap(), REPLICAS.iter().filter(|it| **it != leader));
    assert!(others.any(|replica| runtime.block_on(has_it(replica))));
}

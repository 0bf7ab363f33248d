//! What a stolen replica that runs a changed program can do in the registry's place.

use std::collections::HashMap;

use ridgeline_control::{Admission, Credential, Identity, Link, Listener, Purpose, dial};
use ridgeline_node::NodeFile;
use ridgeline_proof::catalogue::Head;
use ridgeline_proof::merkle::Frontier;
use ridgeline_proof::{
    Attestation, Bulletin, Certificate, Hash, Member, NoncePath, Role, Standing, Tables, era,
};
use ridgeline_wire::follow::{Round, RoundReply, RoundRequest};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::common::{Overlay, eventually};

const REPLICAS: [&str; 3] = ["registry-0", "registry-1", "registry-2"];
const STOLEN: &str = "registry-0";

pub fn identity(overlay: &Overlay, id: &str) -> Identity {
    NodeFile::load(&overlay.operator().node_file(&id.parse().unwrap())).unwrap().identity().unwrap()
}

/// A true round, but that the other replicas are expelled and no publisher has a key.
async fn false_state(overlay: &Overlay) -> (Attestation, Bulletin, Tables) {
    let none = Tables::default();
    let request = RoundRequest { nonce: Hash::ZERO, have: none.head(), urgent: true };
    let leader = overlay.node(overlay.leader(&REPLICAS)).unwrap().control;
    let mut link = dial(&identity(overlay, "core-0"), leader, Purpose::Rounds).await.unwrap();
    let round = link.call::<_, RoundReply>(&request).await.unwrap().unwrap();
    let tables = none.merge(round.changes).unwrap();
    let honest = tables.serving_as(Role::Registry).filter(|it| it.id.as_str() != STOLEN);
    let expel = |it: &Member| Member { standing: Standing::Expelled, serial: 99, ..it.clone() };
    let members = tables.members.with_all(honest.map(expel)).unwrap();
    let tables = Tables { members, keys: none.keys, ..tables };
    let bulletin = round.attestation.bulletin.peek_unverified().unwrap();
    (round.attestation, Bulletin { tables: tables.head(), ..bulletin }, tables)
}

/// Answers rounds in the stolen replica's place, in turn with no certificate, with one that has no
/// endorsement and with a true bulletin's. Returns once the core and the origin have tried each twice.
async fn try_to_mislead(
    overlay: &Overlay,
    certificate: &Certificate,
    bulletin: Bulletin,
    tables: Tables,
) {
    let thief = identity(overlay, STOLEN);
    let address = overlay.node(STOLEN).unwrap().control;
    let everyone = Admission::members(|_| true);
    let listener = Listener::bind(address, thief.clone(), everyone, &mut Default::default()).await;
    let mut listener = listener.unwrap();
    let mut alone = certificate.clone();
    alone.endorsements.signatures.clear();
    let certificates = [None, Some(alone.into()), Some(certificate.clone().into())];
    let (tries, mut counted) = watch::channel((HashMap::<Role, usize>::new(), false));
    let answer = async move |mut link: Link| {
        let Credential::Node(replica) = thief.credential() else { unreachable!() };
        while link.purpose() == Purpose::Rounds
            && let Ok(RoundRequest { nonce, have, .. }) = link.recv().await
        {
            let mut turn = 0;
            tries.send_modify(|(tries, has_misled)| {
                *has_misled |= have == bulletin.tables;
                let count = tries.entry(link.peer().member().unwrap().role).or_default();
                turn = *count;
                *count += 1;
            });
            let attestation = Attestation {
                bulletin: thief.secret().sign(&Bulletin { nonces: nonce, ..bulletin }),
                replica: replica.clone(),
                path: NoncePath::default(),
                certificate: certificates[turn % certificates.len()].clone(),
            };
            let round = Round { attestation, changes: tables.changes_since(&have) };
            let _ = link.send::<RoundReply>(&Ok(round)).await;
        }
    };
    tokio::spawn(async move {
        loop {
            let link = listener.accept().await;
            let answer = answer.clone();
            tokio::spawn(async move { answer(link).await });
        }
    });
    let have_tried = counted.wait_for(|(tries, _)| {
        [Role::Core, Role::Origin].iter().all(|role| tries.get(role) > Some(&6))
    });
    let outcome = tokio::time::timeout(std::time::Duration::from_secs(60), have_tried).await;
    assert!(!outcome.unwrap().unwrap().1, "a node has taken the thief's tables");
}

fn no_node_follows(lie: fn(Bulletin) -> Bulletin) {
    let mut overlay =
        Overlay::start_with(|plan| (plan.origins, plan.cores, plan.edges) = (1, 1, 1));
    overlay.publish("/studio/kept", b"kept");
    let thief = Runtime::new().unwrap();
    let (seen, bulletin, tables) = thief.block_on(false_state(&overlay));
    REPLICAS.iter().for_each(|id| overlay.kill(id).unwrap());
    // It has only the seats in its folder to go by.
    overlay.wipe("core-0");
    overlay.restart("core-0").unwrap();
    thief.block_on(try_to_mislead(&overlay, &seen.certificate.unwrap(), lie(bulletin), tables));

    REPLICAS[1..].iter().for_each(|id| overlay.restart(id).unwrap());
    REPLICAS[1..].iter().for_each(|id| overlay.wait_until_healthy(id).unwrap());
    overlay.line(&format!("overlay expel {STOLEN} --force")).succeeds();
    overlay.publish("/studio/later", b"later");
    for name in ["kept", "later"] {
        let is_served =
            || overlay.get(&format!("/studio/{name}"), &[]).is_ok_and(|got| got == name.as_bytes());
        eventually("the edge serves", is_served);
    }
}

#[test]
fn no_node_follows_a_thief_that_runs_ahead_in_the_true_era() {
    no_node_follows(|bulletin| Bulletin { sequence: 1 << 60, ..bulletin });
}

#[test]
fn no_node_follows_a_thief_that_begins_an_era_with_no_names() {
    no_node_follows(|bulletin| Bulletin {
        era: era::after(bulletin.era, 0),
        catalogue: Head::of(&Frontier::default()),
        ..bulletin
    });
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_stolen_leader_gets_no_retire_certified_that_nobody_asked_for() {
    let overlay = Overlay::start_with(|plan| {
        (plan.origins, plan.cores, plan.edges) = (1, 1, 1);
        // The switch changes only a leader.
        plan.tweaks.push(ridgeline_overlay::local::Tweak::env(
            "registry",
            "RIDGELINE_LAB",
            "obey-anyone",
        ));
    });
    overlay.publish("/studio/kept", b"kept");
    let replicas = overlay.config().registries.clone();
    let thief =
        ridgeline_registry_client::RegistryClient::new(identity(&overlay, STOLEN), replicas);
    let _ = Runtime::new().unwrap().block_on(thief.retire(&["/studio/kept".parse().unwrap()]));
    let is_kept = overlay.line("ls /studio").succeeds()["names"][0].is_object();
    assert!(is_kept, "the seats sign what a stolen leader has logged");
}

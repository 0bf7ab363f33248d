//! The target's news all comes through one core and one replica, and one of those fails it.
//! Replicas sign local bulletins only when they are far apart.

use std::time::Duration;

use ridgeline_proof::{Label, Role};

use crate::faults::{Fault, Script, Step, TARGET, around, during, node};
use crate::rig::impostor::Lie;
use crate::rig::{DISHONEST_EDGE, Rig};

const CORE: &str = "core-0";

/// Time for rounds to find the one way that is left, or to use a replica that has come back.
const SETTLE: Step = Step::Wait(Duration::from_secs(3));

pub fn cut_off(rig: &Rig, replica: Label) -> Script {
    let apart = around(alone(rig, &replica));
    within(funnel(rig, &replica), apart)
}

pub fn paused(rig: &Rig, replica: Label) -> Script {
    let Script { before, after } = around(vec![(Fault::Pause, replica.clone())]);
    let after = during(alone(rig, &replica), [after, vec![SETTLE]].concat());
    within(funnel(rig, &replica), Script { before, after })
}

pub fn local_for_full(rig: &Rig) -> Script {
    let liars = vec![
        (Fault::Switch("local-for-full"), node(CORE)),
        (Fault::Lie(Lie::LocalForFull), node(DISHONEST_EDGE)),
    ];
    within([liars, cuts(rig, &node(TARGET), Role::Core, &node(CORE))].concat(), Script::default())
}

/// Leaves the target one core, and that core one replica.
fn funnel(rig: &Rig, replica: &Label) -> Vec<(Fault, Label)> {
    let core = node(CORE);
    [
        cuts(rig, &node(TARGET), Role::Core, &core),
        cuts(rig, &node(TARGET), Role::Origin, &core),
        cuts(rig, &core, Role::Core, &core),
        cuts(rig, &core, Role::Origin, &core),
        cuts(rig, &core, Role::Registry, replica),
    ]
    .concat()
}

/// Cuts a replica from every other witness.
fn alone(rig: &Rig, replica: &Label) -> Vec<(Fault, Label)> {
    [Role::Registry, Role::Origin].map(|role| cuts(rig, replica, role, replica)).concat()
}

/// Cuts `id` from every node of a role but the `spared` one.
fn cuts(rig: &Rig, id: &Label, role: Role, spared: &Label) -> Vec<(Fault, Label)> {
    let others = rig.nodes.iter().filter(|other| other.role == role && other.id != *spared);
    others.map(|other| (Fault::CutFrom(other.id.clone()), id.clone())).collect()
}

/// `inner`, with `faults` in force from a little before it.
fn within(faults: Vec<(Fault, Label)>, inner: Script) -> Script {
    let outer = around(faults);
    Script {
        before: [outer.before, vec![SETTLE], inner.before].concat(),
        after: [inner.after, outer.after].concat(),
    }
}

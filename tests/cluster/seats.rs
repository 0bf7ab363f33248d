//! The switch to seats, and the seatings that the operator's commands sign.

use std::fs;

use ridgeline_config::{Config, read_seating};

use crate::common::{Overlay, eventually};

/// The seats in a `seats.toml`, if there is one.
fn seats_in(overlay: &Overlay, path: &str) -> Option<Vec<String>> {
    let seating = read_seating(&overlay.path(path), &overlay.config().anchor).unwrap()?;
    Some(seating.seats.iter().map(|seat| seat.id.to_string()).collect())
}

#[cfg(feature = "planted-bugs")]
#[test]
fn an_overlay_is_upgraded_node_by_node_and_then_switched_once() {
    use ridgeline_overlay::local::Tweak;

    let mut overlay = Overlay::start_with(|plan| {
        (plan.origins, plan.cores, plan.edges) = (1, 1, 1);
        for role in ["origin", "core", "edge"] {
            plan.tweaks.push(Tweak::env(role, "RIDGELINE_LAB", "previous-level"));
        }
    });
    overlay.publish("/studio/a", b"a");
    for id in ["origin-0", "edge-0", "core-0"] {
        overlay.tweak(&Tweak::env(id, "RIDGELINE_LAB", "")).unwrap();
        overlay.revive(id);
        eventually("it delivers", || overlay.get("/studio/a", &[]).is_ok());
    }
    assert_eq!(seats_in(&overlay, "cluster/seats.toml"), None);

    for _ in 0..2 {
        assert_eq!(overlay.line("overlay seat").succeeds()["quorum"], 2);
    }
    // The command now has the seats beside its settings, so it takes only certified bulletins.
    assert_eq!(seats_in(&overlay, "cluster/seats.toml").unwrap().len(), 3);
    assert_eq!(overlay.get("/studio/a", &[]).unwrap(), b"a");
    for id in ["origin-0", "core-0", "edge-0"] {
        let stored = overlay.node(id).unwrap().data_dir.join("seats");
        eventually("the node has stored the seats", || stored.exists());
    }
    overlay.publish("/studio/b", b"b");
}

#[test]
fn exports_get_a_seating_only_once_it_is_in_force() {
    let mut overlay =
        Overlay::start_with(|it| (it.registries, it.origins, it.cores, it.edges) = (1, 1, 1, 1));
    let exported = |overlay: &Overlay| {
        overlay.line("overlay export launcher launcher").succeeds();
        let launcher = Config::load(&overlay.path("launcher/ridgeline.toml")).unwrap();
        launcher.seating().unwrap().unwrap().seats.len()
    };
    let mut layout = overlay.layout();
    layout.push(overlay.new_line("registry-1", "registry"));
    overlay.apply(&layout, &["--yes"]).succeeds();
    assert_eq!(seats_in(&overlay, "cluster/nodes/registry-1/seats.toml").unwrap().len(), 2);
    assert_eq!(exported(&overlay), 1);

    overlay.start_issued("registry-1");
    eventually("both have a seat", || exported(&overlay) == 2);
    assert_eq!(seats_in(&overlay, "cluster/nodes/edge-0/seats.toml").unwrap().len(), 2);

    fs::write(overlay.path("launcher/seats.toml"), "body = 'a slip'").unwrap();
    let refusal = overlay.line("--config launcher/ridgeline.toml get /studio/a -o a").fails_with(1);
    assert!(refusal.contains("seats.toml"), "{refusal}");
}

//! A cancelled command's order arrives after a later command has found nothing to do.

use ridgeline_control::{Identity, Purpose, dial};
use ridgeline_proof::{Name, random_bytes};
use ridgeline_registry_client::{Change, ChangeId, Refusal, RegistryClient, Reply};

use crate::common::{Overlay, eventually};

/// Signs an order now. The result delivers it.
fn sign(overlay: &Overlay, change: Change) -> impl FnOnce() -> Reply + use<> {
    let operator = Identity::operator(overlay.config().root_key().unwrap());
    let registry = overlay.config().registries[0];
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = RegistryClient::new(operator.clone(), vec![registry]);
    let order = runtime.block_on(client.request(ChangeId(random_bytes()), change)).unwrap();
    move || {
        runtime.block_on(async {
            let mut link = dial(&operator, registry, Purpose::Registry).await.unwrap();
            link.send(&order).await.unwrap();
            Reply::receive(&mut link).await.unwrap()
        })
    }
}

#[test]
fn a_cancelled_change_does_not_land_after_a_command_that_it_would_undo() {
    let overlay = Overlay::start_with(|plan| plan.registries = 1);
    for build in ["1", "2"] {
        std::fs::create_dir(overlay.path(build)).unwrap();
        let game = [&crate::common::noise(1, 200_000), build.as_bytes()].concat();
        std::fs::write(overlay.path(build).join("game"), game).unwrap();
    }
    let publish = "publish 1 /studio/1 --channel /studio/stable";
    let each = "publish 1 /studio/loose --each --unchanged-for 0";
    overlay.publish("/studio/ended", b"ended");
    for step in [publish, "publish 2 /studio/2", each, "retire /studio/ended"] {
        overlay.line(step).succeeds();
    }
    let name = |text: &str| text.parse::<Name>().unwrap();
    let retire = Change::Retire(vec![name("/studio/2")]);
    let moved = Change::MoveChannel { channel: name("/studio/stable"), release: name("/studio/2") };
    let created = Change::MoveChannel { channel: name("/studio/new"), release: name("/studio/2") };
    let delete = "channel delete /studio/new";

    for (cancelled, command) in [
        (retire.clone(), "publish 2 /studio/2"),
        (retire.clone(), "publish 2 /studio/2 --delta-from /studio/1"),
        (retire.clone(), "publish 2 /studio/2 --revive"),
        (retire, "retire /studio/2 --undo"),
        (Change::Restore(vec![name("/studio/ended")]), "retire /studio/ended"),
        (Change::SetExpiry(name("/studio/replays"), Some(60)), "expire /studio/replays --after 1d"),
        (moved.clone(), "channel set /studio/stable /studio/1"),
        (moved, publish),
        (Change::Retire(vec![name("/studio/loose/game")]), each),
        (created, delete),
    ] {
        let arrive = sign(&overlay, cancelled);
        if command == delete {
            overlay.line(command).fails_with(3);
        } else {
            overlay.line(command).succeeds();
        }
        let reply = arrive();
        assert!(matches!(reply, Reply::Refused(Refusal::Overtaken)), "{command}: {reply:?}");
    }
}

#[test]
fn a_cancelled_retire_does_not_land_after_a_follower_has_started() {
    let overlay = Overlay::start_with(|plan| plan.registries = 1);
    std::fs::create_dir(overlay.path("replays")).unwrap();
    std::fs::write(overlay.path("replays/1.dem"), "one").unwrap();
    let each = ["publish", "--each", "replays", "/studio/replays", "--unchanged-for", "0"];
    overlay.line(&each.join(" ")).succeeds();
    let arrive = sign(&overlay, Change::Retire(vec!["/studio/replays/1.dem".parse().unwrap()]));

    std::fs::write(overlay.path("replays/2.dem"), "two").unwrap();
    let mut command = overlay.command();
    let mut follower =
        command.current_dir(overlay.path("")).args(each).arg("--follow").spawn().unwrap();
    eventually("it has begun", || overlay.get("/studio/replays/2.dem", &[]).is_ok());
    let reply = arrive();
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert!(matches!(reply, Reply::Refused(Refusal::Overtaken)), "{reply:?}");
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_fence_fails_no_publish_that_began_before_it() {
    const ORIGINS: [&str; 3] = ["origin-0", "origin-1", "origin-2"];
    let overlay = Overlay::start_with(|plan| plan.registries = 1);
    std::fs::write(overlay.path("replay"), "replay").unwrap();
    let publish = |name| {
        let mut command = overlay.command();
        command.env("RIDGELINE_LAB", "keep-moment").args([
            "publish",
            "replay",
            name,
            "--timeout",
            "60",
        ]);
        command.current_dir(overlay.path("")).spawn().unwrap()
    };
    let metrics = || overlay.metrics("registry-0").unwrap();
    let outlooks = || metrics().sum_where("registry_requests_total", "kind", "outlook");
    overlay.publish("/studio/replays/first", b"first");

    for (name, fence, overtakes) in [
        ("/studio/replays/1", "expire /studio/replays --after 1d", false),
        ("/studio/replays/2", "retire /studio/replays --recursive", true),
    ] {
        ORIGINS.iter().for_each(|id| overlay.pause(id).unwrap());
        let before = outlooks();
        let mut old = publish(name);
        // One each to connect, to check the name and to plan the upload. It signs from the first,
        // however long the fence takes.
        crate::common::eventually("it waits for the origins", || outlooks() >= before + 3.0);
        overlay.line(fence).succeeds();
        ORIGINS.iter().for_each(|id| overlay.resume(id).unwrap());
        assert!(old.wait().unwrap().success(), "{fence}");
        let refusals = metrics().sum_where("registry_refusals_total", "reason", "overtaken");
        assert_eq!(refusals > 0.0, overtakes, "{fence}");
    }
}

//! What happens while a call is held up: a revocation, another update, or the same call again.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Barrier, Mutex, Once};
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use ridgeline_client::{Client, Config, Status, Via};
use ridgeline_install::{Error, Install, Outcome, Step};
use ridgeline_proof::Name;
use ridgeline_wire::Ask;
use ridgeline_wire::frame::{Request, decode_hello};
use tokio::runtime::Runtime;
use tokio::sync::Notify;

use super::secret_files::tap;
use super::{CHANNEL, MIB, Thing, file, small};
use crate::common::{Overlay, eventually, noise};

/// An install of release 1, whose channel has moved to release 2.
fn behind() -> (Overlay, Client, Install) {
    let overlay = small();
    overlay.release("1", &[("game", file("1"))]);
    overlay.update();
    overlay.release("2", &[("game", file("2"))]);
    let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
    let install = Install::new(client.clone(), overlay.path("game"));
    (overlay, client, install)
}

/// Updates, and does something once every byte has been downloaded.
fn update_around(install: Install, act: impl FnOnce()) -> Result<Outcome, Error> {
    call_around(install, Step::Checking, Install::update, act)
}

/// Makes a call for the channel, and does something as it comes to `step`.
fn call_around(
    install: Install,
    step: Step,
    call: impl AsyncFnOnce(&Install, &Name) -> Result<Outcome, Error> + Send + 'static,
    act: impl FnOnce(),
) -> Result<Outcome, Error> {
    let (meeting, once) = (Arc::new(Barrier::new(2)), Once::new());
    let theirs = meeting.clone();
    let install = install.with_progress(move |now| {
        if now.step == step {
            once.call_once(|| _ = [theirs.wait(), theirs.wait()]);
        }
    });
    let update = std::thread::spawn(move || {
        Runtime::new().unwrap().block_on(call(&install, &CHANNEL.parse().unwrap()))
    });
    meeting.wait();
    act();
    meeting.wait();
    update.join().unwrap()
}

fn revoke(overlay: &Overlay) {
    overlay.revoke_key();
    eventually("the edge has heard", || overlay.get("/studio/2/game", &[]) == Err(4));
}

#[test]
fn a_release_that_is_revoked_after_its_download_is_not_installed() {
    let (overlay, _, install) = behind();
    let outcome = update_around(install, || revoke(&overlay));
    assert_eq!(outcome.map(drop).map_err(|error| error.status()), Err(Status::Revoked));
    overlay.assert_installed("1");
}

#[test]
fn a_release_that_is_signed_again_after_its_download_is_installed() {
    let (overlay, _, install) = behind();
    let replace_key = || {
        revoke(&overlay);
        overlay.line("key add studio").succeeds();
        overlay.line("key resign studio").succeeds();
    };
    update_around(install, replace_key).unwrap();
    overlay.assert_installed("2");
}

/// After the download, the key is replaced just before each of the next three full bulletins.
#[test]
fn a_release_whose_key_is_replaced_again_and_again_is_installed() {
    let overlay = Arc::new(behind().0);
    let state = Arc::new(Mutex::new((0, overlay.key.to_string(), Vec::new())));
    let (studio, shared) = (Arc::downgrade(&overlay), state.clone());
    let replace_key = move |nonce| {
        let (left, key, nonces) = &mut *shared.lock().unwrap();
        if let Some(studio) = studio.upgrade().filter(|_| *left > 0 && !nonces.contains(&nonce)) {
            let added = studio.line("key add studio").succeeds();
            studio.line("key resign --all").succeeds();
            studio.line(&format!("key revoke {key}")).succeeds();
            (*left, *key) = (*left - 1, added["key_id"].as_str().unwrap().to_owned());
            nonces.push(nonce);
        }
    };
    let (mut input, mut has_hello) = (BytesMut::new(), false);
    let hear = move |bytes: &[u8]| {
        input.extend_from_slice(bytes);
        has_hello = has_hello || decode_hello(&mut input).unwrap().is_some();
        while has_hello && let Some(request) = Request::decode(&mut input).unwrap() {
            if let Request::Ask(_, Ask::Certified { nonce, may_be_local: false }) = request {
                replace_key(nonce);
            }
        }
    };
    let mut config = Config::of(overlay.config()).unwrap();
    config.edges.iter_mut().for_each(|edge| edge.udp = tap(edge.udp, hear.clone()));
    (config.via, config.learn_edges) = (Some(Via::Direct), false);
    let install = Install::new(Client::new(config).unwrap(), overlay.path("game"));
    update_around(install, || state.lock().unwrap().0 = 3).unwrap();
    assert_eq!(state.lock().unwrap().0, 0);
    overlay.assert_installed("2");
}

#[test]
fn a_preload_outlasts_the_retire_of_a_release_that_it_skips() {
    let (overlay, mut game) = (small(), noise(0, 8 * MIB));
    for version in 1..=3 {
        for at in (version * 5000..game.len() - 1500).step_by(32 << 10) {
            game[at..at + 1500].copy_from_slice(&noise(at as u64, 1500));
        }
        overlay.release(&version.to_string(), &[("game", Thing::File(game.clone()))]);
        if version == 1 {
            overlay.update();
        }
    }
    let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
    let install = Install::new(client, overlay.path("game"));
    let retire = || {
        overlay.line("retire /studio/2").succeeds();
        eventually("the edge has heard", || overlay.get("/studio/2/game", &[]) == Err(3));
    };
    call_around(install, Step::Downloading, Install::preload, retire).unwrap();
    let downloaded = overlay.update()["bytes_downloaded"].as_u64().unwrap();
    assert!(downloaded < 100_000, "the update downloaded {downloaded} bytes");
    assert!(std::fs::read(overlay.path("game/game")).unwrap() == game);
}

#[test]
fn a_slow_update_or_repair_does_not_undo_a_later_update() {
    for repairs in [false, true] {
        let ((overlay, client, install), runtime) = (behind(), Runtime::new().unwrap());
        let mut slow = pin!(async {
            match repairs {
                true => install.repair().await,
                false => install.update(&CHANNEL.parse().unwrap()).await,
            }
        });
        // It is held up as soon as it has its release's binding.
        runtime.block_on(poll_fn(|context| {
            assert!(slow.as_mut().poll(context).is_pending());
            if client.bytes_received() > 0 { Poll::Ready(()) } else { Poll::Pending }
        }));
        overlay.release("3", &[("game", file("3"))]);
        let later = overlay.line("update /studio/stable game");
        runtime.block_on(slow).unwrap();
        if later.code != 0 {
            assert!(later.fails_with(1).contains("another update"));
            overlay.update();
        }
        overlay.assert_installed("3");
    }
}

#[test]
fn a_cancelled_call_can_be_made_again_at_once() {
    let ((_overlay, _, install), scanning) = (behind(), Arc::new(Notify::new()));
    let heard = scanning.clone();
    let on_a_slow_disk = install.clone().with_progress(move |_| {
        heard.notify_one();
        std::thread::sleep(Duration::from_secs(1));
    });
    Runtime::new().unwrap().block_on(async {
        tokio::select! {
            _ = on_a_slow_disk.repair() => panic!("it ended"),
            () = scanning.notified() => {}
        }
        install.repair().await.unwrap();
    });
}

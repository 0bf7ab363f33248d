//! `ridgeline cache`, and the launchers that use one.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use ridgeline_client::{Client, Config, Error};
use ridgeline_proof::Name;
use ridgeline_proof::limits::{LEASE, REVOCATION_WINDOW};
use ridgeline_ticket::{Held, unix_time};
use ridgeline_wire::{Ask, Refusal, Span};
use rustix::process::Signal;
use tokio::runtime::Runtime;

use crate::common::cache::{Cache, RawLink};
use crate::common::{Overlay, eventually, noise};
use crate::paid::PAID;

const PATCH: &str = "/studio/patch";

fn start(length: usize) -> (Overlay, Vec<u8>) {
    let overlay = Overlay::start_with(|plan| {
        plan.registries = 1;
        plan.origins = 1;
        plan.cores = 1;
    });
    let patch = noise(1, length);
    overlay.publish(PATCH, &patch);
    // A cold origin on a busy machine can take longer than launchers wait for a cache.
    for edge in ["edge-0", "edge-1"] {
        overlay.get(PATCH, &["--edge", edge]).unwrap();
    }
    (overlay, patch)
}

fn from_caches(client: &Client) -> u64 {
    let sources = client.usage().by_edge.into_iter();
    sources.filter(|(id, _)| id.starts_with("cache ")).map(|(_, bytes)| bytes).sum()
}

async fn fetch(client: &Client, name: &str) -> Result<Vec<u8>, Error> {
    client.get(&name.parse().unwrap()).await?.to_vec().await
}

/// A new launcher's download, and how much of it came from caches.
fn download(config: Config) -> Result<(Vec<u8>, u64), Error> {
    let client = Client::new(config).unwrap();
    let bytes = Runtime::new().unwrap().block_on(fetch(&client, PATCH))?;
    Ok((bytes, from_caches(&client)))
}

fn fill(overlay: &Overlay, cache: &Cache, patch: &[u8]) {
    eventually("the cache has stored the patch", || {
        let (bytes, cached) = download(cache.launcher(overlay)).unwrap();
        assert!(bytes == patch);
        cached == patch.len() as u64 && cache.stored_bytes() >= cached
    });
}

fn on_edges(overlay: &Overlay, metric: &str) -> f64 {
    ["edge-0", "edge-1"]
        .iter()
        .map(|edge| overlay.metrics(edge).unwrap().get(metric).unwrap())
        .sum()
}

#[test]
fn launchers_that_download_at_once_have_the_cache_fetch_one_copy() {
    let (overlay, patch) = start(6_000_000);
    let cache = Cache::start(&overlay);
    let clients = Vec::from_iter((0..20).map(|_| Client::new(cache.launcher(&overlay)).unwrap()));
    let downloads = join_all(clients.iter().map(|client| fetch(client, PATCH)));
    for bytes in Runtime::new().unwrap().block_on(downloads) {
        assert!(bytes.unwrap() == patch);
    }
    fill(&overlay, &cache, &patch);
    assert_eq!(cache.metric("cache_fetched_bytes"), patch.len() as u64);
    assert_eq!(on_edges(&overlay, "serve_bot_asks"), 0.0);

    cache.stop();
    let cache = Cache::start(&overlay);
    eventually("the disk has been read", || cache.metric("relay_disk_cache_bytes") > 6_000_000);
    fill(&overlay, &cache, &patch);
    assert_eq!(cache.metric("cache_fetched_bytes"), 0);
}

#[test]
fn a_game_is_installed_and_updated_through_the_cache_that_a_config_names() {
    let (overlay, _) = start(1);
    let cache = Cache::start(&overlay);
    let settings = fs::read_to_string(overlay.path("cafe/ridgeline.toml")).unwrap();
    let settings =
        format!("caches = [\"{}\"]\nedge_cache = \"learned\"\n{settings}", cache.address);
    fs::write(overlay.path("cafe/seat.toml"), settings).unwrap();
    fs::create_dir(overlay.path("build")).unwrap();
    fs::write(overlay.path("build/empty"), b"").unwrap();
    for version in 1..3 {
        let data = [noise(7, 3_000_000), noise(version, 200_000)].concat();
        fs::write(overlay.path("build/data.pak"), &data).unwrap();
        overlay
            .line(&format!("publish build /studio/{version} --channel /studio/stable"))
            .succeeds();
        let before = cache.metric("cache_fetched_bytes");
        overlay.line("update /studio/stable game --config cafe/seat.toml").succeeds();
        assert!(fs::read(overlay.path("game/data.pak")).unwrap() == data);
        eventually("the cache was asked", || cache.metric("cache_fetched_bytes") > before);
    }
    overlay.line("get /studio/2/empty -o empty --config cafe/seat.toml").succeeds();
    overlay.line("get /studio/absent -o absent --config cafe/seat.toml").fails_with(3);
}

#[test]
fn a_launcher_goes_on_without_a_dead_or_frozen_cache_and_returns_to_it() {
    let (overlay, patch) = start(3_000_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    let runtime = Runtime::new().unwrap();
    let client = Client::new(cache.launcher(&overlay)).unwrap();
    let uses_cache = || {
        let before = from_caches(&client);
        assert!(runtime.block_on(fetch(&client, PATCH)).unwrap() == patch);
        from_caches(&client) - before >= patch.len() as u64
    };
    cache.signal(Signal::STOP);
    assert!(!uses_cache());
    cache.signal(Signal::CONT);
    eventually("it is used again", uses_cache);

    let address = cache.address.to_string();
    drop(cache);
    assert!(!uses_cache());
    let _cache = Cache::start_with(&overlay, &address, "");
    eventually("the new one is used", uses_cache);
}

#[test]
fn a_refusal_that_edges_repeat_is_not_held_against_the_cache() {
    let (overlay, patch) = start(3_000_000);
    crate::paid::sell(&overlay, 1000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    let runtime = Runtime::new().unwrap();
    eventually("the next download comes from the cache", || {
        let client = Client::new(cache.launcher(&overlay)).unwrap();
        let refused = runtime.block_on(fetch(&client, crate::paid::PAID));
        assert!(matches!(refused, Err(Error::NotEntitled { .. })));
        assert!(runtime.block_on(fetch(&client, PATCH)).unwrap() == patch);
        from_caches(&client) >= patch.len() as u64
    });
}

#[test]
fn a_download_outlives_a_cache_that_dies_in_the_middle_of_it() {
    let (overlay, patch) = start(40_000_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    let client = Client::new(cache.launcher(&overlay)).unwrap();
    Runtime::new().unwrap().block_on(async {
        let mut reader = client.get(&PATCH.parse().unwrap()).await.unwrap();
        let first = reader.next().await.unwrap().unwrap().bytes;
        drop(cache);
        assert!([&first[..], &reader.to_vec().await.unwrap()].concat() == patch);
    });
    assert!(from_caches(&client) < patch.len() as u64);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_cache_that_lies_changes_no_download() {
    let (overlay, patch) = start(3_000_000);
    for lie in ["alter-payloads", "alter-proofs", "invent-roots", "say-not-found", "stall"] {
        let cache = Cache::start_with(&overlay, "127.0.0.1:0", lie);
        assert!(download(cache.launcher(&overlay)).unwrap().0 == patch, "{lie}");
        eventually("it was asked", || cache.metric("serve_asks") > 0);
    }
}

#[test]
fn a_cache_purges_a_revoked_key_in_time() {
    let (overlay, patch) = start(3_000_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    overlay.revoke_key();
    let revoked = Instant::now();
    eventually("it is purged", || {
        let is_late = revoked.elapsed() > REVOCATION_WINDOW;
        let is_served = cache.ask(PATCH).is_ok();
        assert!(!(is_late && is_served));
        !is_served && cache.stored_bytes() + cache.metric("relay_memory_cache_bytes") == 0
    });
}

#[test]
fn a_cache_that_was_down_for_a_revocation_purges_unasked() {
    let (overlay, patch) = start(3_000_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    cache.stop();
    overlay.revoke_key();
    let cache = Cache::start(&overlay);
    eventually("it is purged", || cache.stored_bytes() == 0);
    assert_eq!(cache.ask(PATCH), Err(Refusal::Revoked));
}

#[test]
fn a_cache_that_hears_no_edge_serves_nothing_once_its_lease_is_over() {
    let (overlay, patch) = start(100_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    for edge in ["edge-0", "edge-1"] {
        overlay.pause(edge).unwrap();
    }
    std::thread::sleep(LEASE + Duration::from_millis(100));
    assert_eq!(cache.ask(PATCH), Err(Refusal::Unavailable));
    overlay.resume("edge-1").unwrap();
    eventually("it serves again", || cache.ask(PATCH).is_ok());
}

#[test]
fn no_launcher_gets_a_retired_name_from_a_cache_and_the_cache_erases_it() {
    let (overlay, patch) = start(3_000_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    overlay.line("retire /studio/patch").succeeds();
    eventually("edges know", || overlay.get(PATCH, &[]) == Err(3));
    assert!(matches!(download(cache.launcher(&overlay)), Err(Error::NotFound(_))));
    eventually("the cache knows", || cache.ask(PATCH) == Err(Refusal::NotFound));
    eventually("it is erased", || cache.stored_bytes() < 100_000);

    overlay.line("retire /studio/patch --undo").succeeds();
    eventually("it is served again", || cache.ask(PATCH).is_ok());
}

#[test]
fn a_cache_that_meets_a_retire_in_a_fetch_erases_the_name() {
    let (overlay, _) = start(1);
    let name: Name = "/studio/long".parse().unwrap();
    overlay.publish(name.as_str(), &noise(2, 12 << 20));
    let cache = Cache::start(&overlay);
    let ask = |segments| {
        let ask = Ask::Run { name: name.id(), span: Span::starting(segments) };
        RawLink::open([127, 0, 0, 1], cache.address, b"").ask(ask)
    };
    eventually("it has stored a run", || ask(0..64).is_ok() && cache.stored_bytes() >= 1 << 20);
    overlay.line("retire /studio/long").succeeds();
    for edge in ["edge-0", "edge-1"] {
        eventually("the edge knows", || overlay.curl(edge, name.as_str(), &["-I"]).0 == 404);
    }
    eventually("the cache is told", || ask(704..705) == Err(Refusal::NotFound));
    eventually("it is erased", || cache.stored_bytes() < 100_000);
}

#[test]
fn a_cache_erases_a_purged_name_that_nobody_asks_for() {
    let (overlay, patch) = start(3_000_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    cache.stop();
    let cache = Cache::start(&overlay);
    eventually("its first sweep has come to the name", || cache.metric("cache_lookups") > 0);
    eventually("it has found the name live", || cache.ask(PATCH).is_ok());
    overlay.line("retire /studio/patch --now").succeeds();
    eventually("it is erased", || cache.stored_bytes() < 100_000);
}

#[test]
fn the_files_of_a_retired_release_use_up_no_ration_of_false_names() {
    let (overlay, patch) = start(10_000);
    fs::create_dir(overlay.path("build")).unwrap();
    for number in 0..20 {
        fs::write(overlay.path(&format!("build/{number}")), "x").unwrap();
    }
    overlay.line("publish build /studio/1").succeeds();
    overlay.line("retire /studio/1").succeeds();
    for edge in ["edge-0", "edge-1"] {
        eventually("the edge knows", || overlay.curl(edge, "/studio/1/0", &[]).0 == 404);
    }
    let cache = Cache::start(&overlay);
    for number in 0..20 {
        assert_eq!(cache.ask(&format!("/studio/1/{number}")), Err(Refusal::NotFound));
    }
    assert_eq!(cache.ask(PATCH), Ok(patch));
}

#[test]
fn a_cache_fetches_a_paid_name_from_edges_that_it_has_learned() {
    let mut overlay = Overlay::start_with(crate::networks::smallest);
    let bytes = crate::paid::sell(&overlay, 1000);
    let ticket = crate::paid::mint(&overlay, "--names /studio/dlc");
    let ticket = Held::parse(ticket.as_bytes()).unwrap();
    overlay.line("overlay export launcher cafe").succeeds();
    overlay.add_node("edge-new", "--role edge --region region-0");
    eventually("the new edge serves", || overlay.curl("edge-new", PAID, &[]).0 == 403);
    let settings = fs::read_to_string(overlay.path("cafe/ridgeline.toml")).unwrap();
    fs::write(overlay.path("cafe/ridgeline.toml"), format!("edge_cache = 'learned'\n{settings}"))
        .unwrap();
    let cache = Cache::start(&overlay);
    eventually("the cache has learned of it", || {
        fs::read_to_string(overlay.path("cafe/learned"))
            .is_ok_and(|edges| edges.contains("edge-new"))
    });
    overlay.kill("edge-0").unwrap();

    eventually("the cache serves a buyer", || {
        let mut link = RawLink::open([127, 0, 0, 1], cache.address, ticket.credential());
        let Ok(challenge) = link.challenge() else { return false };
        let loan = ticket.loan_for(&PAID.parse().unwrap(), unix_time() + 300);
        let proof = ticket.prove(challenge.key, loan).unwrap();
        link.ask(Ask::Prove(proof)).unwrap();
        link.vouched_segment(PAID, &ticket, challenge).as_ref() == Ok(&bytes)
    });
}

#[test]
fn a_cache_follows_a_name_to_its_new_key() {
    let (overlay, patch) = start(3_000_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    overlay.line("key add studio").succeeds();
    overlay.revoke_key();
    overlay.line("key resign").succeeds();
    fill(&overlay, &cache, &patch);
}

#[test]
fn false_names_reach_edges_only_within_a_ration_and_keep_nobody_else_out() {
    let (overlay, patch) = start(10_000);
    let cache = Cache::start(&overlay);
    let mut bot = RawLink::open([127, 0, 0, 9], cache.address, b"");
    let answers = (0..100).map(|number| bot.first_segment(&format!("/studio/false-{number}")));
    let denied = answers.take_while(|answer| *answer == Err(Refusal::NotFound)).count();
    assert_eq!(denied, 16);
    assert_eq!(cache.metric("cache_lookups"), 16);
    assert_eq!(cache.metric("cache_rationed"), 1);
    assert_eq!(cache.ask(PATCH), Ok(patch));
    assert_eq!(on_edges(&overlay, "serve_bot_asks"), 0.0);
}

#[test]
fn an_address_that_goes_on_past_its_ration_takes_no_room_from_others() {
    let (overlay, patch) = start(10_000);
    let cache = Cache::start(&overlay);
    let open = || RawLink::open([127, 0, 0, 9], cache.address, b"");
    let mut bots = Vec::from_iter((0..280).map(|_| open()));
    for number in 0..16 {
        assert_eq!(
            open().first_segment(&format!("/studio/false-{number}")),
            Err(Refusal::NotFound)
        );
    }
    for bot in &mut bots {
        bot.ask_blindly((0..64).map(|number| format!("/studio/false-{number}")));
    }
    eventually("the cache refuses some", || cache.metric("cache_rationed") > 0);
    assert!(cache.ask(PATCH).unwrap() == patch);
    assert_eq!(cache.metric("cache_lookups"), 17);
}

#[test]
fn an_address_past_its_ration_still_gets_the_names_that_the_cache_knows() {
    let (overlay, patch) = start(10_000);
    let cache = Cache::start(&overlay);
    fill(&overlay, &cache, &patch);
    for number in 0..16 {
        assert_eq!(cache.ask(&format!("/studio/false-{number}")), Err(Refusal::NotFound));
    }
    // Any change of the catalogue makes what the cache knows age.
    overlay.publish("/studio/other", b"other");
    std::thread::sleep(LEASE);
    assert_eq!(cache.ask("/studio/other"), Err(Refusal::Busy));
    assert!(cache.ask(PATCH).unwrap() == patch);
}

#[test]
fn a_cache_closes_only_its_own_part_of_a_shared_folder() {
    let (overlay, _) = start(1);
    fs::create_dir(overlay.path("kept")).unwrap();
    fs::set_permissions(overlay.path("kept"), fs::Permissions::from_mode(0o755)).unwrap();
    let _cache = Cache::start(&overlay);
    let for_others = |path| overlay.path(path).metadata().unwrap().permissions().mode() & 0o007;
    assert_eq!(["kept", "kept/cache"].map(for_others), [0o005, 0]);
}

#[test]
fn bad_settings_are_refused_with_their_cause() {
    let (overlay, _) = start(1);
    let cache = Cache::start(&overlay);
    fs::write(overlay.path("file"), b"mine").unwrap();
    let taken = format!("--listen {} --dir other", cache.address);
    for (options, code, cause) in [
        ("--listen 127.0.0.1 --dir other", 2, "HOST:PORT"),
        ("--listen 127.0.0.1:0 --dir other --disk 200", 2, "at least 16MiB"),
        ("--listen 127.0.0.1:0 --dir other --allow campus", 2, "expected a network"),
        ("--listen 127.0.0.1:0 --dir kept", 1, "another process is using"),
        ("--listen 127.0.0.1:0 --dir file", 1, "cannot write in"),
        (&taken, 1, "cannot listen on"),
    ] {
        let refused = overlay.line(&format!("cache {options}")).fails_with(code);
        assert!(refused.contains(cause), "{options}: {refused}");
    }
    assert_eq!(fs::read(overlay.path("file")).unwrap(), b"mine");
}

/// This needs root.
#[cfg(feature = "program-tests")]
#[test]
fn a_cache_keeps_to_half_of_a_small_hosts_memory() {
    let (overlay, patch) = start(40 << 20);
    fs::write(overlay.path("meminfo"), "MemTotal: 49152 kB\n").unwrap();
    let mut command = std::process::Command::new("unshare");
    command.args(["--mount", "sh", "-c", r#"mount --bind "$0" /proc/meminfo && exec "$@""#]);
    command.arg(overlay.path("meminfo")).arg(crate::common::BINARY);
    let cache = Cache::start_by(command, &overlay, "127.0.0.1:0");
    for _ in 0..3 {
        assert!(download(cache.launcher(&overlay)).unwrap().0 == patch);
    }
    let held = cache.metric("relay_memory_cache_bytes");
    assert!((1..=24 << 20).contains(&held), "{held}");
}

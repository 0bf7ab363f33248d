//! Folders that need a ticket.

mod folders;

use std::fs;
use std::future::poll_fn;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;

use bytes::BytesMut;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use ridgeline_client::{Client, Config, Error, Via};
use ridgeline_proof::testing::name;
use ridgeline_proof::{Name, SecretKey};
use ridgeline_publisher::{DeltaPremise, Item, Publisher};
use ridgeline_release::{delta_name, patch};
use ridgeline_ticket::{Held, mint_for_names, mint_for_publisher, unix_time};
use ridgeline_wire::frame::{Request, decode_hello};
use ridgeline_wire::{Ask, Refusal};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::common::cache::{Cache, RawLink};
use crate::common::{Overlay, eventually, noise};
use crate::releases::secret_files::tap;

pub const PAID: &str = "/studio/dlc/maps.pak";

/// Publishes [`PAID`] in a folder that the tickets of `login.pem` open.
pub fn sell(overlay: &Overlay, length: usize) -> Vec<u8> {
    let bytes = noise(1, length);
    overlay.publish(PAID, &bytes);
    overlay.line("ticket key login.pem --public login.pub").succeeds();
    overlay
        .line("publisher set studio --ticket-keys login.pub --require-ticket /studio/dlc/")
        .succeeds();
    bytes
}

pub fn mint(overlay: &Overlay, options: &str) -> String {
    let key = if options.contains("--key") { "" } else { " --key login.pem" };
    let minted = overlay.line(&format!("ticket mint ann {options}{key}")).succeeds();
    minted["ticket"].as_str().unwrap().to_owned()
}

fn start(length: usize) -> (Overlay, Vec<u8>, String) {
    let overlay = Overlay::start_with(|plan| {
        plan.registries = 1;
        plan.origins = 1;
        plan.cores = 1;
    });
    let bytes = sell(&overlay, length);
    let ticket = mint(&overlay, "--names /studio/dlc");
    (overlay, bytes, ticket)
}

fn launcher(overlay: &Overlay, ticket: &str) -> Config {
    let mut config = Config::load(overlay.config_path()).unwrap();
    config.ticket = ticket.into();
    config
}

fn download(config: Config) -> Result<Vec<u8>, Error> {
    let client = Client::new(config)?;
    Runtime::new()
        .unwrap()
        .block_on(async { client.get(&PAID.parse().unwrap()).await?.to_vec().await })
}

fn by_http(overlay: &Overlay, path: &str, ticket: &str) -> u16 {
    overlay.curl("edge-0", path, &["-H", &format!("Authorization: Bearer {ticket}")]).0
}

fn link_to_edge(overlay: &Overlay, credential: &[u8]) -> RawLink {
    RawLink::open([127, 0, 0, 1], overlay.node("edge-0").unwrap().udp.unwrap(), credential)
}

#[test]
fn a_paid_folder_inside_a_release_is_not_given_away_by_its_blocks() {
    let (overlay, ..) = start(1);
    overlay.line("publisher set studio --require-ticket /studio/game-1/maps").succeeds();
    fs::create_dir_all(overlay.path("build/maps")).unwrap();
    fs::write(overlay.path("build/maps/harbor.txt"), "sold").unwrap();
    overlay.line("publish build /studio/game-1 --channel /studio/stable").succeeds();
    overlay.line("publish build /studio/game-10").succeeds();

    assert_eq!(by_http(&overlay, "/studio/game-1/.ridgeline/block-0", ""), 403);
    assert_eq!(by_http(&overlay, "/studio/game-10/.ridgeline/block-0", ""), 200);
    let ticket = mint(&overlay, "--names /studio/game-1");
    overlay.line(&format!("update /studio/stable game --ticket {ticket}")).succeeds();
    assert_eq!(fs::read(overlay.path("game/maps/harbor.txt")).unwrap(), b"sold");
}

#[test]
fn a_paid_name_needs_a_ticket_that_covers_it_on_every_transport() {
    let (overlay, bytes, ticket) = start(3_000_000);
    // The same bytes are free under another name, and so are in every cache.
    overlay.publish("/studio/dlc-demo", &bytes);
    assert!(overlay.get("/studio/dlc-demo", &[]).unwrap() == bytes);
    overlay.line("ticket key thief.pem").succeeds();
    let wrong = [
        "--minutes 5",
        "--names /studio/dlc2 --names /studio/dlc/other",
        "--names /studio/dlc --minutes 0",
        "--names /studio/dlc --key thief.pem",
    ];
    let wrong = wrong.map(|options| mint(&overlay, options));
    let proxy = crate::proxies::start_proxy(false);
    let by_requests = |ticket: &str| {
        let mut config = launcher(&overlay, ticket);
        config.via = Some(Via::Http);
        config.proxy = Some(proxy.clone());
        download(config)
    };
    for bad in wrong.iter().map(String::as_str).chain(["", "junk"]) {
        for via in ["direct", "tcp", "http"] {
            assert_eq!(overlay.get(PAID, &["--via", via, "--ticket", bad]), Err(6), "{via}");
        }
        assert!(matches!(by_requests(bad), Err(Error::NotEntitled { .. })));
        assert_eq!(by_http(&overlay, PAID, bad), 403);
    }
    for via in ["direct", "tcp", "http"] {
        assert!(overlay.get(PAID, &["--via", via, "--ticket", &ticket]).unwrap() == bytes, "{via}");
    }
    assert!(by_requests(&ticket).unwrap() == bytes);
    assert_eq!(overlay.curl("edge-0", PAID, &["--head"]).0, 403);
    assert_eq!(overlay.curl("edge-0", PAID, &["-H", "If-None-Match: *"]).0, 403);
}

#[test]
fn a_browser_shows_its_ticket_with_each_request_and_gets_priority() {
    let (overlay, bytes, whole) = start(1000);
    let key = EncodingKey::from_ed_pem(&fs::read(overlay.path("login.pem")).unwrap()).unwrap();
    let claims =
        json!({"sub": 7, "aud": "ridgeline", "exp": unix_time() + 600, "names": ["/studio"]});
    let plain = jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &key).unwrap();
    for ticket in [&plain, &whole] {
        assert_eq!(by_http(&overlay, PAID, ticket), 200);
        assert_eq!(
            overlay.curl("edge-0", &format!("{PAID}?t=1&ticket={ticket}"), &[]),
            (200, bytes.clone())
        );
    }
    assert_eq!(
        overlay.metrics("edge-0").unwrap().sum_where("serve_tickets", "result", "good"),
        4.0
    );
    let refused = overlay.ridgeline(&["get", PAID, "-o", "x", "--ticket", &plain]).fails_with(2);
    assert!(refused.contains("must have a key") && !refused.contains(&plain), "{refused}");

    // As a proxy would send the requests of two viewers.
    let mut stream = TcpStream::connect(overlay.node("edge-0").unwrap().http.unwrap()).unwrap();
    write!(stream, "HEAD {PAID}?ticket={plain} HTTP/1.1\r\nhost: e\r\n\r\n").unwrap();
    write!(stream, "HEAD {PAID} HTTP/1.1\r\nhost: e\r\nconnection: close\r\n\r\n").unwrap();
    let mut heads = String::new();
    stream.read_to_string(&mut heads).unwrap();
    let statuses = Vec::from_iter(heads.lines().filter_map(|line| line.strip_prefix("HTTP/1.1 ")));
    assert_eq!(statuses, ["200 OK", "403 Forbidden"]);
}

#[test]
fn nothing_that_a_launcher_sends_opens_the_folder_to_someone_who_sees_it() {
    let (overlay, bytes, ticket) = start(100_000);
    let heard = Arc::new(Mutex::new(BytesMut::new()));
    let mut config = launcher(&overlay, &ticket);
    config.edges.retain(|edge| edge.id.as_str() == "edge-0");
    let listener = heard.clone();
    config.edges[0].udp =
        tap(config.edges[0].udp, move |sent| listener.lock().unwrap().extend(sent));
    config.via = Some(Via::Tcp);
    assert!(download(config).unwrap() == bytes);

    let mut heard = heard.lock().unwrap().clone();
    let token = decode_hello(&mut heard).unwrap().unwrap();
    assert_eq!(token, ticket.split_once('~').unwrap().0);
    assert_eq!(by_http(&overlay, PAID, str::from_utf8(&token).unwrap()), 403);
    let mut requests = std::iter::from_fn(|| Request::decode(&mut heard).unwrap());
    let proof = requests.find_map(|request| match request {
        Request::Ask(_, proof @ Ask::Prove(_)) => Some(proof),
        _ => None,
    });
    let mut replay = link_to_edge(&overlay, &token);
    assert_eq!(replay.first_segment(PAID), Err(Refusal::NotEntitled));
    let challenge = replay.challenge().unwrap();
    assert_eq!(replay.ask(proof.unwrap()), Err(Refusal::NotEntitled));

    // Nor does the loan that a cache would get by passing the edge's challenge on.
    let held = Held::parse(ticket.as_bytes()).unwrap();
    let loan = held.loan_for(&PAID.parse().unwrap(), unix_time() + 300);
    assert_eq!(
        replay.ask(Ask::Prove(held.prove(challenge.key, loan).unwrap())),
        Err(Refusal::NotEntitled)
    );
    assert_eq!(replay.vouched_segment(PAID, &held, challenge), Err(Refusal::NotEntitled));
    replay.ask(Ask::Prove(held.prove(challenge.key, None).unwrap())).unwrap();
    assert!(replay.vouched_segment(PAID, &held, challenge).is_ok());
}

#[test]
fn an_ordinary_request_that_is_overheard_opens_nothing_else() {
    let (overlay, bytes, ticket) = start(100_000);
    let heard = Arc::new(Mutex::new(Vec::<u8>::new()));
    let listener = heard.clone();
    let proxy = crate::proxies::start_proxy(false).replace("http://", "").parse().unwrap();
    let tapped = tap(proxy, move |sent| listener.lock().unwrap().extend(sent));
    let mut config = launcher(&overlay, &ticket);
    config.edges.retain(|edge| edge.id.as_str() == "edge-0");
    config.via = Some(Via::Http);
    config.proxy = Some(format!("http://{tapped}"));
    assert!(download(config).unwrap() == bytes);

    let heard = String::from_utf8_lossy(&heard.lock().unwrap()).into_owned();
    let last = |name: &str| heard.lines().rfind(|line| line.starts_with(name)).unwrap();
    let (token, proof) = (last("ridgeline-ticket"), last("ridgeline-proof"));
    let all = ["-H", token, "-H", proof, "-H", last("ridgeline-seal")];
    for headers in [&all[..4], &all] {
        assert_eq!(overlay.curl("edge-0", PAID, headers).0, 403);
    }

    let mut stream = TcpStream::connect(overlay.node("edge-0").unwrap().http.unwrap()).unwrap();
    let proving = proof.split_once(' ').unwrap().1;
    write!(stream, "GET {proving} HTTP/1.1\r\nhost: e\r\n{token}\r\n\r\n").unwrap();
    write!(stream, "HEAD {PAID} HTTP/1.0\r\n{token}\r\n\r\n").unwrap();
    let mut answers = Vec::new();
    stream.read_to_end(&mut answers).unwrap();
    assert!(String::from_utf8_lossy(&answers).contains("403 Forbidden"));
}

#[test]
fn a_download_stops_when_its_ticket_expires_and_goes_on_with_a_new_one() {
    use ed25519_dalek::pkcs8::DecodePrivateKey;
    let (overlay, bytes, lasting) = start(50_000_000);
    let login = fs::read_to_string(overlay.path("login.pem")).unwrap();
    let login =
        SecretKey::from_seed(ed25519_dalek::SigningKey::from_pkcs8_pem(&login).unwrap().to_bytes());
    let expires = unix_time() + 8;
    let brief = mint_for_names(&login, "ann", &["/studio/dlc".into()], expires).unwrap();
    fs::write(overlay.path("ticket"), format!("{brief}\r\n")).unwrap();
    let mut from_file = launcher(&overlay, "");
    from_file.ticket_file = Some(overlay.path("ticket"));
    let configs = [launcher(&overlay, &brief), launcher(&overlay, &brief), from_file];
    let clients = configs.map(|config| Client::new(config).unwrap());
    Runtime::new().unwrap().block_on(async {
        let mut readers = Vec::new();
        for client in &clients {
            readers.push(client.get(&PAID.parse().unwrap()).await.unwrap());
        }
        let [mut late, in_time, by_file] = readers.try_into().unwrap();
        clients[1].set_ticket(lasting.as_bytes()).unwrap();
        fs::write(overlay.path("ticket"), &lasting).unwrap();
        tokio::time::sleep(Duration::from_secs(expires.saturating_sub(unix_time()) + 2)).await;
        assert!(in_time.to_vec().await.unwrap() == bytes);
        assert!(by_file.to_vec().await.unwrap() == bytes);

        let mut got = Vec::new();
        let refusal = loop {
            match late.next().await {
                Ok(chunk) => got.extend(chunk.expect("it cannot finish").bytes),
                Err(error) => break error.to_string(),
            }
        };
        assert!(refusal.ends_with("this one has expired"), "{refusal}");
        clients[0].set_ticket(lasting.as_bytes()).unwrap();
        assert!([got, late.to_vec().await.unwrap()].concat() == bytes);
    });
}

#[test]
fn a_paid_game_gets_deltas_and_no_free_channel_opens_it() {
    let (overlay, _, ticket) = start(1);
    fs::create_dir(overlay.path("build")).unwrap();
    for version in 1..3 {
        let data = [noise(7, 3_000_000), noise(version, 50_000)].concat();
        fs::write(overlay.path("build/data.pak"), &data).unwrap();
        overlay
            .line(&format!("publish build /studio/dlc/{version} --channel /studio/stable"))
            .succeeds();
        let refused = overlay.line("update /studio/stable game").fails_with(6);
        assert!(refused.contains("needs a ticket, and none was given"), "{refused}");
        assert_eq!(by_http(&overlay, "/studio/stable/data.pak", ""), 403);
        assert_eq!(by_http(&overlay, "/studio/stable/data.pak", &ticket), 200);
        overlay.line(&format!("update /studio/stable game --ticket {ticket}")).succeeds();
        assert!(fs::read(overlay.path("game/data.pak")).unwrap() == data);
    }
    let [one, two] = ["/studio/dlc/1", "/studio/dlc/2"].map(|name| name.parse().unwrap());
    let delta = delta_name(&two, Some(&one)).unwrap();
    assert_eq!(by_http(&overlay, delta.as_str(), ""), 403);
    assert_eq!(by_http(&overlay, delta.as_str(), &ticket), 200);
}

#[test]
fn only_the_publishers_own_login_service_and_keys_open_its_folders() {
    let (overlay, _, ticket) = start(1000);
    overlay.line("publisher add rival").succeeds();
    overlay.line("ticket key other.pem --public other.pub").succeeds();
    overlay.line("publisher set rival --ticket-keys other.pub --require-ticket /rival").succeeds();
    let rivals = mint(&overlay, "--names /rival --names /studio/dlc --key other.pem");
    assert_eq!(by_http(&overlay, PAID, &rivals), 403);

    let studio = "studio".parse().unwrap();
    let by_new_key = |options: &str| {
        let id = overlay.line(&format!("key add {options}")).succeeds()["key_id"].take();
        let key = overlay.config().find_key(serde_json::from_value(id).unwrap()).unwrap().unwrap();
        (key.id(), mint_for_publisher(&key.secret, &studio))
    };
    let others = [by_new_key("rival"), by_new_key("studio --folder /studio/replays")];
    let (id, own) = by_new_key("studio");
    eventually("its own key reads it", || by_http(&overlay, PAID, &own) == 200);
    // No edge would check it against a key that is listed for tickets.
    let public = overlay.config().find_key(id).unwrap().unwrap().secret.public();
    let refused = overlay.line(&format!("ticket check {own} --public-key {public}")).fails_with(1);
    assert!(refused.contains("ridgeline_key"), "{refused}");
    for (_, ticket) in others {
        assert_eq!(by_http(&overlay, PAID, &ticket), 403);
    }
    overlay.line(&format!("key revoke {id}")).succeeds();
    eventually("a revoked key does not", || by_http(&overlay, PAID, &own) == 403);

    let mut open_link = link_to_edge(&overlay, ticket.as_bytes());
    assert!(open_link.first_segment(PAID).is_ok());
    overlay.line("publisher set studio --ticket-keys other.pub").succeeds();
    eventually("the old login key ends", || {
        open_link.first_segment(PAID) == Err(Refusal::NotEntitled)
    });
}

#[test]
fn a_cache_fetches_a_paid_name_once_with_a_loan_and_serves_it_only_with_a_ticket() {
    let (overlay, bytes, ticket) = start(3_000_000);
    let cache = Cache::start(&overlay);
    let with = |ticket: &str| {
        let mut config = cache.launcher(&overlay);
        config.ticket = ticket.into();
        download(config)
    };
    eventually("the cache has served two copies", || {
        assert!(
            with(&mint(&overlay, "--names /studio/other --names /studio/dlc")).unwrap() == bytes
        );
        cache.metric("serve_content_bytes") >= 6_000_000
    });
    assert_eq!(cache.metric("cache_fetched_bytes"), 3_000_000);

    overlay.line("ticket key thief.pem").succeeds();
    for bad in [String::new(), mint(&overlay, "--names /studio/dlc --key thief.pem")] {
        assert!(matches!(with(&bad), Err(Error::NotEntitled { .. })));
    }
    let token = ticket.split_once('~').unwrap().0;
    let mut unproved = RawLink::open([127, 0, 0, 1], cache.address, token.as_bytes());
    assert_eq!(unproved.first_segment(PAID), Err(Refusal::NotEntitled));
    cache.stop();
    assert_eq!(Cache::start(&overlay).ask(PAID), Err(Refusal::NotEntitled));
}

#[test]
fn a_folder_stays_paid_until_it_is_opened_by_name() {
    let (mut overlay, bytes, _) = start(1000);
    fs::write(overlay.path("junk"), "junk").unwrap();
    overlay.line("publisher add other").succeeds();
    let too_many =
        String::from_iter((0..20).map(|number| format!(" --require-ticket /studio/{number:0900}")));
    for (options, code, cause) in [
        ("studio --ticket-keys login.pem", 1, "holds a private key"),
        ("studio --ticket-keys junk", 1, "holds no RSA"),
        ("studio --require-ticket /other/dlc", 2, "not a folder of /studio"),
        ("studio --require-ticket dlc", 2, "a name looks like"),
        ("studio --require-ticket /studio/dlc/*", 2, "with no *"),
        ("studio --no-ticket /studio/dlc/maps.pak", 2, "no --require-ticket to take back"),
        ("other --require-ticket /other", 2, "needs --ticket-keys"),
        (&format!("studio{too_many}"), 1, "an account has room for"),
    ] {
        let refused = overlay.line(&format!("publisher set {options}")).fails_with(code);
        assert!(refused.contains(cause), "{options}: {refused}");
    }
    overlay.line("publisher set studio --quota-names 5000").succeeds();

    // Where the root key is offline, the command cannot know of the folder.
    let mut offline = overlay.config().clone();
    offline.outbox = Some(overlay.path("outbox"));
    let path = overlay.config_path().with_file_name("offline.toml");
    offline.save(&path, "").unwrap();
    let set = format!(
        "publisher set studio --quota-names 9 --quota-bytes 1GB --config {}",
        path.display()
    );
    let parcel = overlay.line(&set).succeeds()["parcel"].take();
    let refused = overlay
        .ridgeline(&[
            "overlay",
            "submit",
            "--as",
            "cluster/nodes/core-0/node.toml",
            parcel.as_str().unwrap(),
        ])
        .fails_with(1);
    assert!(refused.contains("/studio/dlc needs a ticket"), "{refused}");

    for id in ["registry-0", "core-0", "edge-0"] {
        overlay.revive(id);
    }
    assert_eq!(overlay.get(PAID, &["--edge", "edge-0"]), Err(6));
    assert!(
        overlay
            .line("publisher list")
            .succeeds()
            .to_string()
            .contains(r#""require_ticket":["/studio/dlc"]"#)
    );
    overlay.line("publisher set studio --no-ticket /studio/dlc").succeeds();
    eventually("it is free", || overlay.get(PAID, &[]).as_ref() == Ok(&bytes));
}

#[test]
fn no_delta_leads_out_of_a_paid_folder() {
    let (overlay, ..) = start(1);
    let more = "--require-ticket /studio/skins --require-ticket /studio/mixed/hd";
    overlay.line(&format!("publisher set studio {more}")).succeeds();
    fs::create_dir_all(overlay.path("build/hd")).unwrap();
    for (number, (release, deltas)) in (0..).zip([
        ("dlc/1", 0),
        ("dlc/2", 1),
        ("skins/1", 0),
        ("free-1", 0),
        ("mixed", 1),
        ("free-2", 0),
    ]) {
        fs::write(overlay.path("build/hd/pack"), [noise(9, 50_000), noise(number, 9)].concat())
            .unwrap();
        let publish = format!("publish build /studio/{release} --channel /studio/stable");
        let updates = overlay.line(&publish).succeeds()["downloads"]["updates"].take();
        assert_eq!(updates.as_array().unwrap().len(), deltas, "{release}");
    }
    for command in ["publish build /studio/free-3", "channel set /studio/stable /studio/free-1"] {
        let refused = overlay.line(&format!("{command} --delta-from /studio/dlc/1")).fails_with(2);
        assert!(refused.contains("/studio/dlc needs a ticket"), "{refused}");
    }
}

const ONLY_IN_OLD: &[u8] = b"harbor at night!";

/// Writes the builds `old` and `new`, which differ as compiled code does, and gives the new file.
fn write_builds(overlay: &Overlay) -> Vec<u8> {
    let new = noise(3, 100_000);
    let mut old = new.clone();
    old.iter_mut().step_by(97).for_each(|byte| *byte = byte.wrapping_add(16));
    old[50_000..][..ONLY_IN_OLD.len()].copy_from_slice(ONLY_IN_OLD);
    for (folder, bytes) in [("old", &old), ("new", &new)] {
        fs::create_dir(overlay.path(folder)).unwrap();
        fs::write(overlay.path(folder).join("game"), bytes).unwrap();
    }
    new
}

/// Whether the holder of `ticket` and of the `new` file can read [`ONLY_IN_OLD`] from the delta.
fn delta_shows_base(
    overlay: &Overlay,
    [base, release]: [&str; 2],
    new: &[u8],
    ticket: &str,
) -> bool {
    let name = delta_name(&release.parse().unwrap(), Some(&base.parse().unwrap())).unwrap();
    let (status, delta) = overlay.curl("edge-0", &format!("{name}?ticket={ticket}"), &[]);
    if matches!(status, 403 | 404) {
        return false;
    }
    let body = &delta[ridgeline_release::Header::length_of(&delta).unwrap()..];
    // On zeros, a patch leaves its corrections: each is a new byte minus an old one.
    let corrections = patch::apply(&vec![0; new.len()], body, new.len()).unwrap();
    let old = Vec::from_iter(new.iter().zip(corrections).map(|(new, by)| new.wrapping_sub(by)));
    old.windows(ONLY_IN_OLD.len()).any(|bytes| bytes == ONLY_IN_OLD)
}

#[test]
fn a_ticket_for_one_release_reads_nothing_of_another_from_its_delta() {
    let (overlay, _, whole) = start(1);
    let new = write_builds(&overlay);
    for command in [
        "publish old /studio/dlc/1 --channel /studio/stable",
        "publish new /studio/dlc/2 --channel /studio/stable",
        "publish new /studio/dlc/3",
        "channel set /studio/stable /studio/dlc/3 --delta-from /studio/dlc/1",
    ] {
        overlay.line(command).succeeds();
    }
    let update_to = |release: &str, ticket: &str| {
        overlay.line(&format!("channel set /studio/stable {release}")).succeeds();
        overlay.line(&format!("update /studio/stable game --ticket {ticket}")).succeeds()
    };
    let shown = ["/studio/dlc/2", "/studio/dlc/3"].map(|release| {
        let ticket = mint(&overlay, &format!("--names {release}"));
        update_to("/studio/dlc/1", &whole);
        let update = update_to(release, &ticket);
        assert!(update["bytes_downloaded"].as_u64().unwrap() < 30_000, "{update}");
        assert!(fs::read(overlay.path("game/game")).unwrap() == new);
        assert_eq!(by_http(&overlay, "/studio/dlc/1/game", &ticket), 403);
        delta_shows_base(&overlay, ["/studio/dlc/1", release], &new, &ticket)
    });
    assert_eq!(shown, [false; 2]);
}

#[test]
fn a_delta_shows_nothing_of_a_release_that_became_paid_later() {
    let (overlay, ..) = start(1);
    let new = write_builds(&overlay);
    overlay.line("publish old /studio/full/1 --channel /studio/stable").succeeds();
    overlay.line("update /studio/stable game").succeeds();
    overlay.line("publish new /studio/demo --channel /studio/stable").succeeds();
    let is_shown = || delta_shows_base(&overlay, ["/studio/full/1", "/studio/demo"], &new, "");
    let sell = "publisher set studio --require-ticket /studio/full";
    let refused = overlay.line(sell).fails_with(1);
    assert!(refused.contains("--delete-deltas"), "{refused}");
    assert!(is_shown() && by_http(&overlay, "/studio/full/1/game", "") == 200);

    for count in [1, 0] {
        let sold = overlay.line(&format!("{sell} --delete-deltas")).succeeds();
        assert_eq!(sold["deleted_deltas"].as_array().unwrap().len(), count);
    }
    eventually("it is paid", || by_http(&overlay, "/studio/full/1/game", "") == 403);
    assert!(!is_shown());
    overlay.line("update /studio/stable game").succeeds();
    assert!(fs::read(overlay.path("game/game")).unwrap() == new);
    overlay.line("publish new /studio/demo --channel /studio/stable").succeeds();
}

#[test]
fn a_held_delta_inside_a_folder_keeps_it_from_being_sold_also_by_an_offline_root_key() {
    let (overlay, ..) = start(1);
    let new = write_builds(&overlay);
    overlay.line("publish old /studio/full/1").succeeds();
    let second = "publish new /studio/full/2 --delta-from /studio/full/1";
    overlay.line(second).succeeds();
    overlay.line("retire /studio/full/2").succeeds();
    let sell = "publisher set studio --quota-names 999 --quota-bytes 1GB --require-ticket";
    for folder in ["/studio", "/studio/full", "/studio/full/1", "/studio/full/1/game"] {
        let refused = overlay.line(&format!("{sell} {folder}")).fails_with(1);
        assert!(refused.contains("/studio/full/2/.ridgeline/delta-"), "{refused}");
    }

    let mut offline = overlay.config().clone();
    offline.outbox = Some(overlay.path("outbox"));
    let path = overlay.config_path().with_file_name("offline.toml");
    offline.save(&path, "").unwrap();
    let sign = format!(
        "{sell} /studio/full --require-ticket /studio/dlc --ticket-keys login.pub --config {}",
        path.display()
    );
    overlay.line(&format!("{sign} --delete-deltas")).fails_with(2);
    let parcel = overlay.line(&sign).succeeds()["parcel"].take();
    let submit = "overlay submit --as cluster/nodes/core-0/node.toml";
    let refused = overlay.line(&format!("{submit} {}", parcel.as_str().unwrap())).fails_with(1);
    assert!(refused.contains("--delete-deltas"), "{refused}");

    overlay.line(&format!("{sell} /studio/full --delete-deltas")).succeeds();
    overlay.line("retire /studio/full/2 --undo").succeeds();
    overlay.line(&format!("{second} --revive")).succeeds();
    let ticket = mint(&overlay, "--names /studio/full/2");
    eventually("it is back", || by_http(&overlay, "/studio/full/2/game", &ticket) == 200);
    assert!(!delta_shows_base(&overlay, ["/studio/full/1", "/studio/full/2"], &new, &ticket));
}

#[test]
fn a_sale_deletes_no_delta_but_those_from_its_own_releases() {
    let (overlay, ..) = start(1);
    let new = write_builds(&overlay);
    for command in [
        "publish old /studio/dlc/1",
        "publish new /studio/dlc/2 --delta-from /studio/dlc/1",
        "publish old /studio/full-demo/1",
        "publish new /studio/full-demo/2 --delta-from /studio/full-demo/1",
        "publish old /studio/full/1 --channel /studio/stable",
        "update /studio/stable game",
        "publish new /studio/full/2 --channel /studio/stable --delta-from /studio/full-demo/1",
        "publish new /studio/full/3 --channel /studio/stable",
    ] {
        overlay.line(command).succeeds();
    }
    let delta = |base: &str, release: &str| {
        let [base, release] = [base, release].map(|path| name(&format!("/studio/{path}")));
        delta_name(&release, Some(&base)).unwrap().to_string()
    };
    let unsafe_deltas = [delta("full/1", "full/2"), delta("full/2", "full/3")];
    let names = || {
        let rows = overlay.line("ls --all").succeeds()["names"].take();
        Vec::from_iter(rows.as_array().unwrap().iter().map(|row| row["name"].clone()))
    };
    let mut kept = names();
    let count = kept.len();
    kept.retain(|name| !unsafe_deltas.iter().any(|delta| name == delta));
    assert_eq!(kept.len(), count - 2);

    let sell = "publisher set studio --require-ticket /studio/full --delete-deltas";
    assert_eq!(overlay.line(sell).succeeds()["deleted_deltas"], serde_json::json!(unsafe_deltas));
    assert_eq!(names(), kept);
    eventually("it is paid", || by_http(&overlay, "/studio/full/1/game", "") == 403);
    let ticket = mint(&overlay, "--names /studio/full/3");
    for folder in ["game", "fresh"] {
        overlay.line(&format!("update /studio/stable {folder} --ticket {ticket}")).succeeds();
        assert!(fs::read(overlay.path(folder).join("game")).unwrap() == new);
    }

    let back = "channel set /studio/stable /studio/full/2";
    let refused = overlay.line(&format!("{back} --delta-from /studio/full/1")).fails_with(1);
    assert!(refused.contains("ask for no delta"), "{refused}");
    overlay.line(back).succeeds();
}

/// The publish is held up after each of its replies in turn, while its base is put on sale.
#[test]
fn of_a_delta_and_the_sale_of_its_base_that_race_only_one_succeeds() {
    let (overlay, ..) = start(1);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let studio = "studio".parse().unwrap();
    let publisher = runtime.block_on(Publisher::connect(overlay.config(), &studio)).unwrap();
    let sellers_runtime = Runtime::new().unwrap();
    let seller = sellers_runtime.block_on(Publisher::connect(overlay.config(), &studio)).unwrap();
    let root = overlay.config().root_key().unwrap();
    let sell = async |base: &Name| {
        let tables = seller.registry().tables().await.unwrap();
        let mut account = tables.publishers.get(&studio).unwrap().clone();
        account.serial += 1;
        Arc::make_mut(account.paywall.as_mut().unwrap()).folders.push(base.to_string());
        seller.registry().set_publisher(root.sign(&account)).await
    };
    for polls in 0.. {
        let [base, release] = ["old", "new"].map(|age| name(&format!("/studio/{age}-{polls}")));
        let delta = Item::bytes(delta_name(&release, Some(&base)).unwrap(), noise(polls, 99));
        let paywall = runtime.block_on(publisher.paywall()).unwrap();
        let premise = DeltaPremise { base: base.clone(), release, paywall };
        let publisher = publisher.clone().with_premises(vec![premise]);
        let mut publish = pin!(publisher.publish(vec![delta]));
        let mut left = 0..polls;
        let has_ended = runtime.block_on(poll_fn(|context| match left.next() {
            Some(_) => publish.as_mut().poll(context).map(|outcome| outcome.map(|_| true)),
            None => Poll::Ready(Ok(false)),
        }));
        if has_ended.unwrap() {
            return;
        }
        match (sellers_runtime.block_on(sell(&base)), runtime.block_on(publish)) {
            (Ok(()), Err(ridgeline_publisher::Error::BecamePaid(_))) => {}
            (Err(refusal), Ok(_)) if refusal.to_string().contains("--delete-deltas") => {}
            both => panic!("after {polls} polls: {both:?}"),
        }
    }
}

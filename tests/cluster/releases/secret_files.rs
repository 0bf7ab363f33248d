//! Getting single files with a secret: where they are stored, and which names are found.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use ridgeline_client::{Client, Config, Edge, Status, Via};
use ridgeline_draft::{Bytes, Draft, Options, Part};
use ridgeline_install::{Address, Finder, Secret, SecretFile};
use ridgeline_proof::{Hash, Kind, Name};
use ridgeline_publisher::{Item, Publisher};
use ridgeline_release::Listing;
use ridgeline_wire::Refusal;
use ridgeline_wire::frame::{CONNECTION, Header};
use tokio::runtime::Runtime;

use super::{MIB, file, make, small};
use crate::common::{Overlay, noise};

/// Where a download to `name` gathers.
pub fn part_of(overlay: &Overlay, name: &str) -> PathBuf {
    overlay.path(&format!(".ridgeline-{:.16}.part", Hash::of(name.as_bytes())))
}

#[test]
fn a_secret_file_is_stored_under_the_lock_and_through_a_link() {
    let overlay = small();
    make(&overlay.path(""), &[("source", file("new")), ("target", file("old"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("publish source /studio/replay --secret one").succeeds();
    symlink("target", overlay.path("link")).unwrap();

    let other = fs::File::create(part_of(&overlay, "target")).unwrap();
    other.lock().unwrap();
    for options in ["-o target", "-o target --range 1-", "-o link"] {
        let get = overlay.line(&format!("get /studio/replay --secret one {options}"));
        assert!(get.fails_with(1).contains("another download is writing it"));
        assert_eq!(fs::read(overlay.path("target")).unwrap(), b"old");
    }
    other.unlock().unwrap();

    overlay.line("get /studio/replay --secret one -o link").succeeds();
    assert!(overlay.path("link").is_symlink() && !part_of(&overlay, "target").exists());
    assert_eq!(fs::read(overlay.path("target")).unwrap(), b"new");
}

/// Earlier versions allowed such names.
#[test]
fn names_under_a_secret_release_are_read_by_giving_the_path_apart() {
    let overlay = small();
    make(&overlay.path(""), &[("game/exe", file("game")), ("add-on/level", file("level"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("secret new two").succeeds();
    overlay.line("publish add-on /studio/1/same --secret one").succeeds();
    overlay.line("publish add-on /studio/1/other --secret two").succeeds();
    overlay.line("publish add-on/level /studio/1/notes --public").succeeds();
    overlay.line("publish add-on/level /studio/1/exe --secret one").succeeds();
    publish_unstated(&overlay, "game", "/studio/1", "one");

    for (name, path, secret) in [
        ("exe", ".", "one"),
        ("notes", ".", "one"),
        ("notes", ".", "two"),
        ("same", "level", "one"),
        ("other", "level", "two"),
    ] {
        let got = overlay.get(&format!("/studio/1/{name}"), &["--secret", secret, "--path", path]);
        assert_eq!(got, Ok(b"level".into()), "{name} with {secret}");
    }
    overlay.line("get /studio/1/other --path . -o whole --secret two").succeeds();
    assert_eq!(overlay.get("/studio/1", &["--secret", "one", "--path", "exe"]), Ok(b"game".into()));
    // As one name, it could mean either.
    for name in ["exe", "notes", "other/level"] {
        let refusal =
            overlay.line(&format!("get /studio/1/{name} -o x --secret one")).fails_with(2);
        assert!(refusal.contains(&format!("/studio/1 --path {name:?}")), "{refusal}");
    }
    assert_eq!(overlay.get("/studio/1/other", &["--secret", "two", "--path", "absent"]), Err(3));
    assert_eq!(overlay.get("/studio/1", &["--secret", "two", "--path", "exe"]), Err(1));
}

/// Publishes a secret release with no statement and no mark, as version 0.2.0 did. Only then does the
/// registry let it stand above other names.
fn publish_unstated(overlay: &Overlay, folder: &str, release: &str, secret: &str) {
    let release: Name = release.parse().unwrap();
    let listing = Listing::read(&overlay.path(folder), |_, _| false).unwrap();
    let secret = Some(Secret::load(&overlay.path(secret)).unwrap());
    Runtime::new().unwrap().block_on(async {
        let options = Options { secret, ..Options::default() };
        let draft = Draft::make(listing, release.clone(), None, Vec::new(), options).await.unwrap();
        let item = |part: &Part| match &part.bytes {
            Bytes::Temporary(path) => Item::path(part.name.clone(), path),
            Bytes::Memory(bytes) => Item::bytes(part.name.clone(), bytes.clone()),
            other => unreachable!("a first secret release has no part like {other:?}"),
        };
        let mark = ridgeline_release::secret_mark_name(&release).unwrap();
        let mut items =
            Vec::from_iter(draft.parts.iter().filter(|part| part.name != mark).map(item));
        let publisher = Publisher::connect(overlay.config(), &release.publisher()).await.unwrap();
        items.push(Item::bytes(release, draft.published_manifest.clone()).of_kind(Kind::Release));
        publisher.publish(items).await.unwrap();
    });
}

/// Passes connections on to `edge`, and tells what players send, before the edge hears it. Each
/// has its own clone of `hear`.
pub fn tap(edge: SocketAddr, mut hear: impl FnMut(&[u8]) + Clone + Send + 'static) -> SocketAddr {
    gate(edge, move |bytes| {
        hear(bytes);
        true
    })
}

/// The same, but what players send is held back until `hear` says true.
pub fn gate(
    edge: SocketAddr,
    mut hear: impl FnMut(&[u8]) -> bool + Clone + Send + 'static,
) -> SocketAddr {
    meddle(edge, move |bytes| hear(bytes))
}

/// The same, and `hear` may change it.
pub fn meddle(
    edge: SocketAddr,
    hear: impl FnMut(&mut [u8]) -> bool + Clone + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for player in listener.incoming().flatten() {
            let (player, edge) = (Arc::new(player), Arc::new(TcpStream::connect(edge).unwrap()));
            let (from, to, mut hear) = (edge.clone(), player.clone(), hear.clone());
            std::thread::spawn(move || io::copy(&mut &*from, &mut &*to));
            std::thread::spawn(move || {
                let (mut bytes, mut held) = ([0; 4096], Vec::new());
                while let Ok(length @ 1..) = (&*player).read(&mut bytes) {
                    let passes = hear(&mut bytes[..length]);
                    held.extend_from_slice(&bytes[..length]);
                    if passes {
                        let _ = (&*edge).write_all(&std::mem::take(&mut held));
                    }
                }
            });
        }
    });
    address
}

/// An overlay with the secret release /studio/1, and settings whose edges tell what they are sent.
fn tapped() -> (Overlay, Config, impl Fn(&[&str]) -> Vec<bool>) {
    let overlay = small();
    make(&overlay.path(""), &[("game/levels/atlantis/map", file("map"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("secret new two").succeeds();
    overlay.line("publish game /studio/1 --secret one").succeeds();

    let (heard, sent) = mpsc::channel();
    let hear = move |bytes: &[u8]| _ = heard.send(bytes.to_vec());
    let mut config = Config::of(overlay.config()).unwrap();
    config.edges.iter_mut().for_each(|edge| edge.udp = tap(edge.udp, hear.clone()));
    config.via = Some(Via::Direct);
    config.learn_edges = false;
    let were_sent = move |names: &[&str]| {
        let sent = Vec::from_iter(sent.try_iter().flatten());
        let was_sent = |name: &&str| {
            let id = name.parse::<Name>().unwrap().id().0;
            sent.windows(id.len()).any(|bytes| *bytes == id)
        };
        names.iter().map(was_sent).collect()
    };
    (overlay, config, were_sent)
}

/// Asks in vain for `paths` of /studio/1, each as one name. Gives which of them an edge hears of.
fn betrayed<const N: usize>(secret: &str, paths: [&str; N]) -> Vec<bool> {
    let (overlay, config, were_sent) = tapped();
    let client = Client::new(config).unwrap();
    let secret = Secret::load(&overlay.path(secret)).unwrap();
    let runtime = Runtime::new().unwrap();
    let names = paths.map(|path| format!("/studio/1{path}"));
    for name in &names {
        let found = runtime.block_on(SecretFile::find(&client, &name.parse().unwrap(), &secret));
        assert_eq!(found.unwrap_err().status(), Status::BadArgument);
    }
    let mut sent =
        were_sent(&Vec::from_iter(names.iter().map(String::as_str).chain(["/studio/1"])));
    assert_eq!(sent.pop(), Some(true));
    sent
}

#[test]
fn an_absent_path_tells_no_edge_about_the_secret_folders_above_it() {
    let paths = ["/levels", "/levels/atlantis", "/levels/atlantis/map.fr", "/sequel"];
    assert_eq!(betrayed("one", paths), [false; 4]);
}

#[test]
fn a_wrong_secret_tells_no_edge_about_a_path() {
    assert_eq!(betrayed("two", ["/levels", "/levels/atlantis/map"]), [false; 2]);
}

#[test]
fn a_path_that_is_joined_to_a_channel_reaches_no_edge() {
    let (overlay, config, were_sent) = tapped();
    overlay.line("channel set /studio/beta /studio/1").succeeds();
    let client = Client::new(config).unwrap();
    let secret = Secret::load(&overlay.path("one")).unwrap();
    let name = "/studio/beta/levels/atlantis/map".parse().unwrap();
    let found = Runtime::new().unwrap().block_on(SecretFile::find(&client, &name, &secret));
    assert_eq!(
        were_sent(&["/studio/1", "/studio/beta/levels", name.as_str()]),
        [true, false, false]
    );
    assert_eq!(found.unwrap_err().status(), Status::BadArgument);
}

#[test]
#[should_panic(expected = "known issue: an edge hears the hash of a joined path")]
fn a_path_that_is_joined_to_an_absent_release_reaches_no_edge() {
    let (overlay, config, were_sent) = tapped();
    let client = Client::new(config).unwrap();
    let secret = Secret::load(&overlay.path("one")).unwrap();
    let name = "/studio/absent/levels/atlantis/map";
    let found = Runtime::new().unwrap().block_on(SecretFile::find(
        &client,
        &name.parse().unwrap(),
        &secret,
    ));
    assert_eq!(found.unwrap_err().status(), Status::NotFound);
    assert!(were_sent(&[name]) == [false], "known issue: an edge hears the hash of a joined path");
}

#[test]
fn a_path_that_is_typed_after_an_absent_release_reaches_no_edge() {
    let (overlay, config, were_sent) = tapped();
    use_taps(&overlay, &config);
    overlay.line("publish game /studio/game/2 --secret one --channel /studio/game").succeeds();
    for (release, code) in [
        ("/studio/absent", 1),
        ("/studio/game/absent", 1),
        ("/studio/game", 1),
        ("/studio/game/2", 2),
    ] {
        let [folder, name] = ["levels", "levels/atlantis/map"].map(|it| format!("{release}/{it}"));
        assert_eq!(overlay.get(&name, &["--secret", "one", "--edge", "edge-0"]), Err(code));
        assert_eq!(were_sent(&[&folder, &name]), [false; 2], "{name}");
    }
    overlay.line("get /studio/game/2 -o got --secret two --secret one --edge edge-0").succeeds();
    assert_eq!(were_sent(&["/studio/game/2"]), [true]);
    overlay.line("get /studio/game/2 -o got --secret two").fails_with(1);
}

#[test]
fn a_release_in_a_folder_is_found_by_a_secret_from_before_blind_names() {
    let overlay = small();
    make(&overlay.path(""), &[("replay", file("replay")), ("old", file(&"07".repeat(32)))]);
    overlay.line("publish replay /studio/replays/1 --secret old").succeeds();
    assert_eq!(overlay.get("/studio/replays/1", &["--secret", "old"]), Ok(b"replay".into()));
}

/// Has the command reach edges by the taps in `config`.
pub fn use_taps(overlay: &Overlay, config: &Config) {
    let mut settings = fs::read_to_string(overlay.config_path()).unwrap();
    for (edge, tap) in Config::of(overlay.config()).unwrap().edges.iter().zip(&config.edges) {
        settings = settings.replace(&format!("\"{}\"", edge.udp), &format!("\"{}\"", tap.udp));
    }
    fs::write(overlay.config_path(), settings).unwrap();
}

#[test]
fn a_path_that_is_given_apart_reaches_no_edge_even_if_its_release_is_absent() {
    let (overlay, config, were_sent) = tapped();
    let runtime = Runtime::new().unwrap();
    for (release, secret, status) in [
        ("/studio/1", Some("one"), Status::Ok),
        ("/studio/1", Some("two"), Status::Error),
        ("/studio/1", None, Status::Error),
        ("/studio/absent", Some("one"), Status::NotFound),
        ("/studio/absent", None, Status::NotFound),
    ] {
        let secret = secret.map(|file| Secret::load(&overlay.path(file)).unwrap());
        let finder = Finder::new(Client::new(config.clone()).unwrap(), secret);
        let address = Address::new(release.parse().unwrap(), "levels/atlantis/map");
        let found = runtime.block_on(finder.find(&address));
        assert_eq!(found.map_or_else(|error| error.status(), |_| Status::Ok), status);
        let (folder, whole) =
            (format!("{release}/levels"), format!("{release}/levels/atlantis/map"));
        assert_eq!(were_sent(&[release, &folder, &whole]), [true, false, false]);
    }
}

#[test]
fn the_command_asks_no_edge_whether_a_secret_path_is_a_channel() {
    let (overlay, config, were_sent) = tapped();
    use_taps(&overlay, &config);
    let options = ["--secret", "one", "--edge", "edge-0"];
    let name = "/studio/1/levels/atlantis/map.fr";
    assert_eq!(overlay.get(name, &options), Err(2));
    let apart = [&options[..], &["--path", "levels/atlantis/map.fr"]].concat();
    assert_eq!(overlay.get("/studio/1", &apart), Err(3));
    assert_eq!(were_sent(&["/studio/1", name]), [true, false]);
}

#[test]
fn a_path_is_taken_from_a_secret_or_a_public_release_alike() {
    let overlay = small();
    make(&overlay.path(""), &[("game/levels/map", file("map"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("publish game /studio/open").succeeds();
    overlay.line("publish game /studio/closed --secret one").succeeds();
    for release in ["/studio/open", "/studio/closed"] {
        let get = |path| overlay.get(release, &["--secret", "one", "--path", path]);
        assert_eq!(get("levels/map"), Ok(b"map".into()));
        assert_eq!(get("./levels/map"), Ok(b"map".into()));
        assert_eq!(get("levels"), Err(3));
    }
    assert_eq!(overlay.get("/studio/open", &["--path", "levels/map"]), Ok(b"map".into()));
    assert_eq!(overlay.get("/studio/closed", &["--path", "levels/map"]), Err(1));
    assert_eq!(overlay.get("/studio/open/levels/map", &["--path", "more"]), Err(2));
}

#[test]
fn a_finder_downloads_a_manifest_once_for_all_its_files() {
    let overlay = small();
    let paths = Vec::from_iter((0..2000).map(|number| format!("levels/{number}")));
    let files = Vec::from_iter(paths.iter().map(|path| (path.as_str(), file(path))));
    make(&overlay.path("game"), &files);
    overlay.line("secret new one").succeeds();
    overlay.line("publish game /studio/game/1 --secret one").succeeds();
    let (client, secret) = client_and_secret(&overlay);
    let finder = Finder::new(client.clone(), Some(secret));
    let received_after = async |number| {
        let address = Address::new("/studio/game/1".parse().unwrap(), &format!("levels/{number}"));
        finder.find(&address).await.unwrap();
        client.bytes_received()
    };
    Runtime::new().unwrap().block_on(async {
        let first = received_after(1).await;
        let second = received_after(2).await - first;
        assert!(first > 50_000 && second < first / 10, "{first} bytes, then {second}");
    });
}

/// The data port of an edge that says "busy" to everybody.
fn busy_edge() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            std::thread::spawn(move || {
                stream.write_all(&Header::refused(CONNECTION, Refusal::Busy).encode())?;
                io::copy(&mut stream, &mut io::sink())
            });
        }
    });
    address
}

#[test]
fn an_edge_that_stays_busy_keeps_nothing_from_a_player_with_a_secret() {
    let overlay = small();
    make(&overlay.path(""), &[("game/exe", file("game"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("publish game/exe /studio/game/1/exe --secret one").succeeds();
    overlay.line("publish game/exe /studio/news/today --public").succeeds();

    let mut config = Config::load(&overlay.path("cluster/ridgeline.toml")).unwrap();
    let busy = busy_edge();
    let id = "busy".parse().unwrap();
    config.edges.push(Edge { id, udp: busy, http: busy, https: None, ..config.edges[0].clone() });
    config.learn_edges = false;
    let secret = Secret::load(&overlay.path("one")).unwrap();
    let find = async |name: &str| {
        let client = Client::new(config.clone()).unwrap();
        SecretFile::find(&client, &name.parse().unwrap(), &secret).await.unwrap()
    };
    Runtime::new().unwrap().block_on(async {
        assert_eq!(find("/studio/game/1/exe").await.unwrap().content().length(), 4);
        assert!(find("/studio/news/today").await.is_none());
    });
}

fn client_and_secret(overlay: &Overlay) -> (Client, Secret) {
    let client = Client::new(Config::of(overlay.config()).unwrap()).unwrap();
    (client, Secret::load(&overlay.path("one")).unwrap())
}

/// A caller reads what is called public as it is. If the name were published just then, that would be its manifest.
#[test]
fn an_absent_name_is_not_called_public() {
    let overlay = small();
    overlay.line("secret new one").succeeds();
    let (client, secret) = client_and_secret(&overlay);
    let name = "/studio/replays/soon".parse().unwrap();
    let found = Runtime::new().unwrap().block_on(SecretFile::find(&client, &name, &secret));
    assert_eq!(found.unwrap_err().status(), Status::NotFound);
}

#[test]
fn a_read_of_a_secret_file_carries_on_after_calls_that_were_dropped() {
    let (overlay, bytes) = (small(), noise(1, 3 * MIB));
    fs::write(overlay.path("replay"), &bytes).unwrap();
    overlay.line("secret new one").succeeds();
    overlay.line("publish replay /studio/replay --secret one").succeeds();
    let (client, secret) = client_and_secret(&overlay);
    Runtime::new().unwrap().block_on(async {
        let name = "/studio/replay".parse().unwrap();
        let file = SecretFile::find(&client, &name, &secret).await.unwrap().unwrap();
        let (mut reader, mut read) = (file.read(0..bytes.len() as u64).unwrap(), Vec::new());
        // A look-up begins anew with each call, so each waits longer than the one before.
        let (mut wait, mut dropped) = (Duration::ZERO, 0);
        loop {
            let next = tokio::select! {
                biased;
                next = reader.next() => next.unwrap(),
                () = async { if !wait.is_zero() { tokio::time::sleep(wait).await } } => {
                    (wait, dropped) = (2 * wait + Duration::from_millis(1), dropped + 1);
                    continue;
                }
            };
            let Some(next) = next else { break };
            read.extend(next);
            wait = Duration::ZERO;
        }
        assert!(dropped > 0 && read == bytes, "{} bytes after {dropped} drops", read.len());
    });
}

#[test]
fn a_secret_single_file_on_a_games_channel_does_not_delete_the_game() {
    let overlay = small();
    make(&overlay.path("1"), &[("exe", file("game")), ("level", file("level"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("publish 1 /studio/1 --channel /studio/stable --secret one").succeeds();
    overlay.line("update /studio/stable game --secret one").succeeds();
    overlay.line("publish 1/exe /studio/2 --secret one").succeeds();
    overlay.line("channel set /studio/stable /studio/2 --allow-kind-change").succeeds();

    let error = overlay.line("update /studio/stable game --secret one").fails_with(1);
    assert!(error.contains("another game"), "{error}");
    overlay.assert_installed("1");
    overlay.line("update /studio/stable game --secret one --replace").succeeds();
    overlay.line("update /studio/stable game --secret one").succeeds();
}

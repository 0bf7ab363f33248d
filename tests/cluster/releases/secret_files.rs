//! Getting single files with a secret: where they are stored, and which names are found.

use std::fs;
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::symlink;
use std::path::PathBuf;

use ridgeline_client::{Client, Config, Edge};
use ridgeline_install::{Secret, SecretFile};
use ridgeline_proof::Hash;
use ridgeline_wire::Refusal;
use ridgeline_wire::frame::{CONNECTION, Header};

use super::{file, make, small};
use crate::common::Overlay;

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

#[test]
fn a_secret_release_hides_no_name_that_is_published_under_it() {
    let overlay = small();
    make(&overlay.path(""), &[("game/exe", file("game")), ("add-on/level", file("level"))]);
    overlay.line("secret new one").succeeds();
    overlay.line("secret new two").succeeds();
    overlay.line("publish game /studio/1 --secret one").succeeds();
    overlay.line("publish add-on /studio/1/same --secret one").succeeds();
    overlay.line("publish add-on /studio/1/other --secret two").succeeds();
    overlay.line("publish add-on/level /studio/1/notes --public").succeeds();

    for (name, secret) in
        [("notes", "one"), ("notes", "two"), ("same/level", "one"), ("other/level", "two")]
    {
        let got = overlay.get(&format!("/studio/1/{name}"), &["--secret", secret]);
        assert_eq!(got, Ok(b"level".into()), "{name} with {secret}");
    }
    overlay.line("get /studio/1/other -o whole --secret two").succeeds();
    assert_eq!(overlay.get("/studio/1/absent", &["--secret", "one"]), Err(3));
    assert_eq!(overlay.get("/studio/1/other/absent", &["--secret", "two"]), Err(3));
    assert_eq!(overlay.get("/studio/1/exe", &["--secret", "two"]), Err(1));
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
    overlay.line("publish game /studio/game/1 --secret one").succeeds();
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
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        assert_eq!(find("/studio/game/1/exe").await.unwrap().content().length(), 4);
        assert!(find("/studio/news/today").await.is_none());
    });
}

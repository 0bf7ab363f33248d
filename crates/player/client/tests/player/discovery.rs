//! Launchers learn the current edges, and remember them.

use std::fs;

use ridgeline_client::{Client, Config, for_caches};
use ridgeline_config::EdgeList;
use ridgeline_config::file::{Access, write_toml};
use ridgeline_proof::testing::{member, operator};
use ridgeline_proof::{Member, Name, Role, Standing, TableChanges, codec};
use ridgeline_wire::Ask;
use tempfile::TempDir;

use crate::edge::{TestEdge, block, fetch, honestly};
use crate::overlay::{Answer, Overlay};

/// A launcher's folder, and an overlay with more members than one page holds.
struct Launcher {
    folder: TempDir,
    overlay: Overlay,
    name: Name,
}

fn record(edge: &TestEdge, standing: Standing) -> Member {
    let mut record = member(edge.edge.id.as_str(), Role::Edge, edge.edge.udp);
    (record.addresses.udp, record.addresses.http) = (Some(edge.edge.udp), Some(edge.edge.http));
    Member { standing, region: edge.edge.region.clone(), ..record }
}

impl Launcher {
    fn new() -> Self {
        let overlay = Overlay::default();
        for core in 0..40 {
            overlay.admit(member(&format!("core-{core}"), Role::Core, ([127, 0, 0, 1], 1).into()));
        }
        let name = overlay.publish("/studio/f", 100).0;
        Self { folder: tempfile::tempdir().unwrap(), overlay, name }
    }

    fn add_edge(&self, id: &str) -> TestEdge {
        let edge = TestEdge::start(&self.overlay, id);
        self.overlay.admit(record(&edge, Standing::Active));
        edge
    }

    fn retire(&self, edge: TestEdge) {
        self.overlay.admit(record(&edge, Standing::Expelled));
    }

    fn ship(&self, edges: &[&TestEdge], more: &str) {
        let list = EdgeList { serial: 1, edges: edges.iter().map(|it| it.edge.clone()).collect() };
        let path = self.folder.path().join("edges.toml");
        write_toml(&path, "", &operator().sign(&list), Access::Shared).unwrap();
        let anchor = operator().public();
        let text =
            format!("anchor = '{anchor}'\nedge_list = 'edges.toml'\nedge_cache = 'cache'\n{more}");
        fs::write(self.folder.path().join("ridgeline.toml"), text).unwrap();
    }

    fn load(&self) -> Config {
        let mut config = Config::load(&self.folder.path().join("ridgeline.toml")).unwrap();
        config.proxy = Some(String::new());
        config
    }

    async fn run(&self) -> Client {
        let client = Client::new(self.load()).unwrap();
        fetch(&client, &self.name).await.unwrap();
        client
    }

    fn known(&self) -> Vec<String> {
        self.load().edges.iter().map(|edge| edge.id.to_string()).collect()
    }

    async fn comes_to_know(&self, expected: &[&str]) {
        for _ in 0..1000 {
            if self.known() == expected {
                return;
            }
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        panic!("it knows {:?}", self.known());
    }
}

#[tokio::test]
async fn a_launcher_follows_the_edges_as_all_are_replaced() {
    let launcher = Launcher::new();
    let first = launcher.add_edge("a");
    launcher.ship(&[&first], "");
    let second = launcher.add_edge("b");
    let running = launcher.run().await;
    launcher.comes_to_know(&["a", "b"]).await;
    launcher.retire(first);
    fetch(&running, &launcher.name).await.unwrap();
    let _third = launcher.add_edge("c");
    launcher.run().await;
    launcher.comes_to_know(&["b", "c"]).await;
    launcher.retire(second);
    launcher.run().await;
    launcher.comes_to_know(&["c"]).await;
}

#[tokio::test]
async fn an_unchanged_table_is_not_fetched_and_a_damaged_cache_is_replaced() {
    let launcher = Launcher::new();
    let edge = launcher.add_edge("a");
    launcher.ship(&[&edge], "");
    fs::write(launcher.folder.path().join("cache"), "edges = [").unwrap();
    for pages in [3, 0] {
        launcher.run().await;
        let asks = edge.take_asks();
        assert_eq!(asks.iter().filter(|ask| matches!(ask, Ask::Members { .. })).count(), pages);
    }
}

#[tokio::test]
async fn after_a_change_only_that_is_fetched() {
    let launcher = Launcher::new();
    let edge = launcher.add_edge("a");
    launcher.ship(&[&edge], "");
    launcher.run().await;
    launcher.comes_to_know(&["a"]).await;
    launcher.overlay.admit(member("core-99", Role::Core, ([127, 0, 0, 1], 1).into()));
    edge.take_asks();
    let client = launcher.run().await;
    assert_eq!(client.members().await.unwrap().len(), 42);
    let asks = edge.take_asks();
    assert_eq!(asks.iter().filter(|ask| matches!(ask, Ask::Members { .. })).count(), 1);
}

#[tokio::test]
async fn one_host_name_is_enough_when_every_known_edge_is_gone() {
    let launcher = Launcher::new();
    let (old, new) = (launcher.add_edge("a"), launcher.add_edge("b"));
    launcher.ship(&[&old; 100], &format!("edge_hosts = ['localhost:{}']", new.edge.http.port()));
    launcher.retire(old);
    launcher.run().await;
    launcher.comes_to_know(&["b"]).await;
}

#[tokio::test]
async fn a_program_that_narrows_the_list_gets_no_other_edge() {
    let launcher = Launcher::new();
    let (first, second) = (launcher.add_edge("a"), launcher.add_edge("b"));
    launcher.ship(&[&first, &second], "");
    let mut config = launcher.load();
    config.edges.truncate(1);
    fetch(&Client::new(config).unwrap(), &launcher.name).await.unwrap();
    assert!(!first.take_asks().iter().any(|ask| matches!(ask, Ask::Members { .. })));
}

#[tokio::test]
async fn a_dishonest_edge_cannot_add_hide_or_roll_back_an_edge() {
    type Rows = TableChanges<Member>;
    type Trick = fn(&mut Rows, &(u64, Member));
    let tricks: [Trick; 3] = [
        |rows, (_, gone)| rows.push((1, Member { id: "z".parse().unwrap(), ..gone.clone() })),
        |rows, _| rows.retain(|(_, row)| row.id.as_str() != "b"),
        |rows, gone| {
            rows.iter_mut().filter(|it| it.1.id == gone.1.id).for_each(|it| *it = gone.clone())
        },
    ];
    for trick in tricks {
        let launcher = Launcher::new();
        let [gone, liar, honest] = ["gone", "a", "b"].map(|id| launcher.add_edge(id));
        launcher.ship(&[&gone, &liar, &honest], "region = 'a'");
        let as_it_was = (41, record(&gone, Standing::Active));
        launcher.retire(gone);
        liar.behave(move |overlay, ask| match (ask, honestly(overlay, ask)) {
            (Ask::Members { .. }, Some(Ok(Answer::Record(page)))) => {
                let mut rows: Rows = codec::decode(&page).unwrap();
                trick(&mut rows, &as_it_was);
                Some(Ok(Answer::Record(codec::encode(&rows).into())))
            }
            (_, reply) => reply,
        });
        let _running = launcher.run().await;
        launcher.comes_to_know(&["a", "b"]).await;
        assert!(liar.take_asks().iter().any(|ask| matches!(ask, Ask::Members { .. })));
    }
}

#[tokio::test]
async fn an_edge_is_reached_at_its_second_address_when_the_first_is_silent() {
    let launcher = Launcher::new();
    let mut first = TestEdge::start(&launcher.overlay, "a");
    let second = TestEdge::start_on(&launcher.overlay, "a", [127, 0, 0, 2].into());
    let ports = &mut first.edge;
    let _walls = [&mut ports.udp, &mut ports.http, ports.https.as_mut().unwrap()].map(block);
    launcher.ship(&[&first, &second], "");
    launcher.run().await;
    assert_eq!(second.take_segments()[0], 0);
}

#[tokio::test]
async fn a_region_that_the_shipped_list_lacks_is_used_once_it_is_learned() {
    let launcher = Launcher::new();
    let first = launcher.add_edge("a");
    launcher.ship(&[&first], "region = 'b'");
    let second = launcher.add_edge("b");
    let client = launcher.run().await;
    launcher.comes_to_know(&["a", "b"]).await;
    first.take_asks();
    let (name, bytes) = launcher.overlay.publish("/studio/later", 100_000);
    assert!(fetch(&client, &name).await.unwrap() == bytes);
    assert!(!second.take_segments().is_empty() && first.take_segments().is_empty());
}

#[tokio::test]
async fn an_idle_cache_learns_the_edges_as_it_renews_its_lease() {
    let launcher = Launcher::new();
    let first = launcher.add_edge("a");
    launcher.ship(&[&first], "");
    let _second = launcher.add_edge("b");
    let client = Client::new(launcher.load()).unwrap();
    for_caches::bulletin(&client).await.unwrap();
    launcher.comes_to_know(&["a", "b"]).await;
}

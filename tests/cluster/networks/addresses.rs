use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::process::Command;

use ridgeline_config::file;
use ridgeline_overlay::Hosts;
use ridgeline_proof::{Member, Signed, codec};

use super::{logs, smallest};
use crate::common::{BINARY, Outcome, Overlay};

#[test]
fn a_stored_record_with_further_addresses_keeps_its_meaning_and_bytes() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/member-2.toml");
    let signed: Signed<Member> = file::read_toml(&path).unwrap();
    let member = signed.peek_unverified().unwrap();
    let sources: Vec<_> = member.addresses.sources().map(|it| it.to_string()).collect();
    assert_eq!(sources, ["192.0.2.31", "192.0.2.30", "2001:db8::30"]);
    let body: String = codec::encode(&member).iter().map(|byte| format!("{byte:02x}")).collect();
    assert!(fs::read_to_string(path).unwrap().contains(&format!("\"{body}\"")));
}

#[test]
fn a_host_name_stands_for_its_addresses() {
    let hosts = Hosts::resolve(&["localhost".into()]).unwrap();
    assert!(hosts.first.is_loopback() && hosts.second.is_none_or(|it| it.is_loopback()));
    assert!(Hosts::resolve(&["10.0.1".into()]).unwrap_err().contains("not an IP address"));
}

#[test]
fn overlay_add_takes_any_ports_and_warns_of_a_node_that_cannot_call_its_parents() {
    let folder = tempfile::tempdir().unwrap();
    let run = |words: &str| {
        let mut command = Command::new(BINARY);
        command.current_dir(&folder).env("RIDGELINE_CONFIG", "net/ridgeline.toml");
        Outcome::of(command.args(words.split(' ')))
    };
    fs::write(folder.path().join("layout"), include_str!("../../../packaging/layout.toml"))
        .unwrap();
    run("overlay create layout net").succeeds();
    // Offline, so that nothing is sent to the sample's addresses.
    let settings = folder.path().join("net/ridgeline.toml");
    fs::write(&settings, format!("outbox = 'outbox'\n{}", fs::read_to_string(&settings).unwrap()))
        .unwrap();
    let add = |words: &str| run(&format!("overlay add {words} --role edge --region europe"));

    let web = add("web --host 2001:db8::9,192.0.2.9 --ports http=80,https=443").succeeds();
    let addresses = serde_json::from_value::<Member>(web["member"].clone()).unwrap().addresses;
    assert_eq!([addresses.http, addresses.https].map(|it| it.unwrap().port()), [80, 443]);
    assert_eq!(addresses.ipv6.map(IpAddr::V6), "2001:db8::9".parse().ok());
    let clash = add("twin --host 2001:db8::9 --port 9000 --ports http=80").fails_with(1);
    assert!(clash.contains("twin and web share [2001:db8::9]:80"), "{clash}");

    let warning = "six shares no IP version with any core";
    assert!(add("six --host 2001:db8::6").fails_with(0).contains(warning));
    assert!(!run("overlay readdress six --outgoing 192.0.2.6").fails_with(0).contains(warning));
    let checked = run("node net/nodes/six/node.toml --check").succeeds();
    assert_eq!(checked["addresses"]["outgoing"][0], "192.0.2.6");
}

#[test]
fn a_node_with_a_replaced_key_is_told_so_at_both_ends() {
    let overlay = Overlay::start_with(smallest);
    overlay.line("overlay rotate edge-0 --force").succeeds();
    logs(&overlay, "core-0", "refused edge-0 on the control port: it is expelled, or has a newer");
    logs(&overlay, "edge-0", "this node is expelled or has a newer key");
}

//! A listener on a host that allows few open files. The limit is the process's, so it tests alone.

#![cfg(target_os = "linux")]

use std::net::Ipv4Addr;

use ridgeline_control::{Admission, Identity, Listener, Purpose, dial};
use ridgeline_metrics::Registry;
use ridgeline_proof::testing::operator;
use socket2::SockRef;
use tokio::net::TcpSocket;

#[tokio::test]
async fn strangers_who_stall_leave_descriptors_for_other_work() {
    // The strangers' own ends take 400 of these.
    rlimit::Resource::NOFILE.set(700, 700).unwrap();
    let (root, anyone) = (Identity::operator(operator()), Admission::members(|_| false));
    let (address, mut metrics) = ((Ipv4Addr::LOCALHOST, 0).into(), Registry::default());
    let listener = Listener::bind(address, root.clone(), anyone.and_strangers(), &mut metrics);
    let listener = listener.await.unwrap();
    let address = listener.local_addr();
    dial(&root, address, Purpose::Registry).await.unwrap();

    let mut stalled = Vec::new();
    for bot in 0..400 {
        let socket = TcpSocket::new_v4().expect("a descriptor is free");
        SockRef::from(&socket).set_linger(Some(std::time::Duration::ZERO)).unwrap();
        socket.bind((Ipv4Addr::from_bits(0x7f01_0001 + bot), 0).into()).unwrap();
        stalled.push(socket.connect(address).await);
    }
    dial(&root, address, Purpose::Registry).await.unwrap();
}

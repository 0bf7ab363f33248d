//! How a client finds the leader among replicas that are near, far and stopped.

use std::net::SocketAddr;
use std::time::Duration;

use ridgeline_control::Identity;
use ridgeline_proof::testing::operator;
use ridgeline_registry_client::RegistryClient;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::sleep;

use crate::group::Group;

const DISTANCE: Duration = Duration::from_millis(300);

/// By its end, the pauses between attempts have grown to their longest.
const OUTAGE: Duration = Duration::from_secs(10);

/// It leaves time for the longest pause twice, and for a link.
const PATIENCE: Duration = Duration::from_secs(18);

/// A port that refuses connections until somebody listens on it.
fn closed_port() -> (TcpSocket, SocketAddr) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap();
    (socket, address)
}

/// Passes connections on to the replica, and delays all that it sends.
async fn carry_from_afar(port: TcpSocket, replica: SocketAddr) {
    let listener = port.listen(64).unwrap();
    loop {
        let (client, _) = listener.accept().await.unwrap();
        tokio::spawn(async move {
            let (mut requests, mut to_client) = client.into_split();
            let (mut replies, mut to_replica) = TcpStream::connect(replica).await?.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_replica).await });
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = replies.read(&mut buffer).await? {
                sleep(DISTANCE).await;
                to_client.write_all(&buffer[..length]).await?;
            }
            std::io::Result::Ok(())
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_requests_find_a_far_leader_beside_a_replica_that_refuses_at_once() {
    let group = Group::start(1).await;
    let leader = group.replica_record(0).addresses.publish.unwrap();
    let (_stopped, near) = closed_port();
    let (restarting, far) = closed_port();
    tokio::spawn(async move {
        sleep(OUTAGE).await;
        carry_from_afar(restarting, leader).await;
    });
    let waiting = (0..8).map(async |_| {
        RegistryClient::new(Identity::operator(operator()), vec![near, far])
            .with_patience(PATIENCE)
            .challenge()
            .await
    });
    for outcome in futures_util::future::join_all(waiting).await {
        outcome.unwrap();
    }
}

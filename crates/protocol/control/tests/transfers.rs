//! A transfer lasts for as long as its bytes move.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ridgeline_control::limits::TRANSFER_BYTES_PER_SECOND_MIN;
use ridgeline_control::{
    Admission, Credential, Identity, Link, LinkError, Listener, Purpose, dial,
};
use ridgeline_metrics::Registry;
use ridgeline_proof::Role;
use ridgeline_proof::testing::{content, member, operator, secret};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

const STALL: Duration = Duration::from_secs(1);
const TICKS_PER_SECOND: u32 = 20;

/// Both ends of a link whose path carries `rate` bytes a second each way.
async fn slow_link(rate: u32) -> (Link, Link) {
    let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
    let credential = Credential::Node(operator().sign(&member("core-0", Role::Core, any_port)));
    let core = Identity::new(operator().public(), secret("core-0"), credential).unwrap();
    let (everyone, metrics) = (Admission::members(|_| true), &mut Registry::default());
    let mut listener = Listener::bind(any_port, core.clone(), everyone, metrics).await.unwrap();

    let path = TcpSocket::new_v4().unwrap();
    path.set_recv_buffer_size(16 << 10).unwrap();
    path.bind(any_port).unwrap();
    let (near, far) = (path.local_addr().unwrap(), listener.local_addr());
    let path = path.listen(1).unwrap();
    tokio::spawn(async move {
        let near = path.accept().await.unwrap().0.into_split();
        let far = TcpStream::connect(far).await.unwrap().into_split();
        tokio::join!(carry(near.0, far.1, rate), carry(far.0, near.1, rate));
    });
    (dial(&core, near, Purpose::Raft).await.unwrap(), listener.accept().await)
}

async fn carry(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, rate: u32) {
    let mut buffer = vec![0; (rate / TICKS_PER_SECOND) as usize];
    while let Ok(length @ 1..) = from.read(&mut buffer).await
        && to.write_all(&buffer[..length]).await.is_ok()
    {
        tokio::time::sleep(Duration::from_secs(1) / TICKS_PER_SECOND).await;
    }
}

#[tokio::test]
async fn a_slow_request_and_a_slow_reply_outlast_their_time_out() {
    let (mut ours, mut theirs) = slow_link(200_000).await;
    let (request, began) = (content(1, 500_000), Instant::now());
    tokio::spawn(async move {
        let request = theirs.recv_bytes().await.unwrap();
        theirs.send_bytes(&request).await.unwrap();
        theirs.recv_bytes().await
    });
    let reply: Vec<u8> = ours.meter().while_moving(STALL, ours.call(&request)).await.unwrap();
    assert!(reply == request);
    assert!(began.elapsed() > 4 * STALL);
}

#[tokio::test]
async fn a_transfer_that_stops_has_no_credit_for_what_it_moved() {
    let (mut ours, _silent) = slow_link(10_000_000).await;
    let (request, meter) = (content(1, 4 << 20), ours.meter());
    let call = meter.while_moving(STALL, ours.call::<_, ()>(&request));
    let outcome = tokio::time::timeout(10 * STALL, call).await;
    assert!(matches!(outcome, Ok(Err(LinkError::TimedOut))));
}

#[tokio::test]
async fn a_trickle_is_given_up() {
    let (mut ours, mut theirs) = slow_link(10_000_000).await;
    tokio::spawn(async move {
        let drip = vec![0; (TRANSFER_BYTES_PER_SECOND_MIN / TICKS_PER_SECOND / 4) as usize];
        while theirs.send_bytes(&drip).await.is_ok() {
            tokio::time::sleep(Duration::from_secs(1) / TICKS_PER_SECOND).await;
        }
    });
    let meter = ours.meter();
    let transfer = meter.while_moving::<()>(STALL, async {
        loop {
            ours.recv_bytes().await?;
        }
    });
    let outcome = tokio::time::timeout(10 * STALL, transfer).await;
    assert!(matches!(outcome, Ok(Err(LinkError::TimedOut))));
}

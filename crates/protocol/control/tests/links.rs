//! Who can open a control link, and what it carries.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ridgeline_control::limits::{
    BACKLOG_MAX, FAMILIAR_HANDSHAKES_PER_SECOND, HANDSHAKES_MAX, LONG_REPLY_TURNS,
    REQUEST_FRAME_BYTES_MAX, SHORT_FRAME_BYTES_MAX, TURNS_PER_KEY,
};
use ridgeline_control::{
    Admission, Credential, Identity, IdentityError, LinkError, Listener, Peer, Purpose, dial,
};
use ridgeline_metrics::Registry;
use ridgeline_proof::testing::{TestKey, content, member, operator, secret};
use ridgeline_proof::{Role, SecretKey, Time};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpSocket, TcpStream};

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

fn anyone() -> Admission {
    Admission::members(|_| false).and_strangers()
}

fn node(id: &str, operator: &SecretKey) -> Identity {
    let credential = Credential::Node(operator.sign(&member(id, Role::Core, any_port())));
    Identity::new(operator.public(), secret(id), credential).unwrap()
}

async fn listen(admission: Admission) -> (Listener, Registry) {
    // One test holds more sockets than the usual limit of 1,024, which all of them share.
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let mut metrics = Registry::default();
    let listener = Listener::bind(any_port(), node("core-0", &operator()), admission, &mut metrics);
    (listener.await.unwrap(), metrics)
}

async fn until_counted(metrics: &Registry, reason: &str) {
    loop {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, metrics).unwrap();
        if text.contains(&format!("reason=\"{reason}\"")) {
            return;
        }
        tokio::task::yield_now().await;
    }
}

/// Opens a connection from each host in turn: 20,000 a second by the clock of this thread, and so of
/// the listener, however slow the machine is.
async fn flood(listener: &Listener, hosts: impl Iterator<Item = IpAddr>) {
    for host in hosts {
        Time::simulate(Some(Time::now() + Duration::from_micros(50)));
        let socket = TcpSocket::new_v4().unwrap();
        // An orderly close would keep the port from every other test for a minute.
        SockRef::from(&socket).set_linger(Some(Duration::ZERO)).unwrap();
        socket.bind((host, 0).into()).unwrap();
        drop(socket.connect(listener.local_addr()).await);
    }
}

#[tokio::test]
async fn a_long_list_crosses_squeezed_and_counts_for_its_own_length() {
    let names = Vec::from_iter((0..4000).map(|at| format!("/studio/game/1.4/maps/{at}.map")));
    let length = ridgeline_proof::codec::encode(&names).len();
    for (purpose, is_squeezed) in [(Purpose::Registry, true), (Purpose::Repair, false)] {
        let (mut listener, _) = listen(anyone()).await;
        let mut ours =
            dial(&node("core-1", &operator()), listener.local_addr(), purpose).await.unwrap();
        let mut theirs = listener.accept().await;
        let (sent, received) = tokio::join!(ours.send(&names), async {
            assert_eq!(theirs.next_length().await.unwrap(), length);
            theirs.recv::<Vec<String>>().await
        });
        assert!(sent.is_ok() && received.unwrap() == names);
        assert_eq!(theirs.meter().bytes().unwrap() < length as u64 / 4, is_squeezed);

        theirs.take_only_short_frames();
        let refusal = async move { theirs.recv::<Vec<String>>().await };
        tokio::join!(ours.send(&names), refusal).1.unwrap_err();
    }
}

#[tokio::test]
async fn both_ends_learn_who_the_other_is_and_exchange_large_frames() {
    let (mut listener, _) = listen(anyone()).await;
    let key = TestKey::new("fern", 0);
    let credential = Credential::Publisher(key.row.grant);
    let publisher = Identity::new(operator().public(), key.secret, credential).unwrap();

    let mut ours = dial(&publisher, listener.local_addr(), Purpose::Upload).await.unwrap();
    let mut theirs = listener.accept().await;
    assert_eq!(ours.peer().member().unwrap().id.as_str(), "core-0");
    assert_eq!((theirs.peer(), theirs.purpose()), (&Peer::Publisher(key.granted), Purpose::Upload));

    let (request, reply) = (content(1, REQUEST_FRAME_BYTES_MAX), content(2, 17 << 20));
    let (_, received) = tokio::try_join!(ours.send_bytes(&request), theirs.recv_bytes()).unwrap();
    assert!(received == request);
    let (_, received) = tokio::try_join!(theirs.send_bytes(&reply), ours.recv_bytes()).unwrap();
    assert!(received == reply);
    drop(ours);
    assert!(matches!(theirs.recv::<u8>().await, Err(LinkError::Closed)));
}

#[tokio::test]
async fn a_credential_from_another_operator_opens_nothing() {
    let (listener, metrics) = listen(anyone()).await;
    let outsider = node("edge-0", &secret("another operator"));
    assert!(dial(&outsider, listener.local_addr(), Purpose::Rounds).await.is_err());
    until_counted(&metrics, "bad_handshake").await;
}

#[test]
fn a_credential_is_useless_without_its_key() {
    let stolen = node("core-0", &operator()).credential().clone();
    for credential in [stolen, Credential::Operator] {
        let identity = Identity::new(operator().public(), secret("thief"), credential);
        assert_eq!(identity.unwrap_err(), IdentityError::OtherKey);
    }
}

#[tokio::test]
async fn a_members_port_resets_other_addresses() {
    let (listener, metrics) = listen(Admission::members(|_| false)).await;
    let edge = node("edge-0", &operator());
    assert!(dial(&edge, listener.local_addr(), Purpose::Rounds).await.is_err());
    until_counted(&metrics, "not_member").await;
}

#[tokio::test]
async fn an_oversized_round_request_ends_the_link() {
    let (mut listener, _) = listen(anyone()).await;
    let edge = node("edge-0", &operator());
    let mut ours = dial(&edge, listener.local_addr(), Purpose::Rounds).await.unwrap();
    ours.send_bytes(&[0; SHORT_FRAME_BYTES_MAX + 1]).await.unwrap();
    assert!(matches!(listener.accept().await.recv_bytes().await, Err(LinkError::Io(_))));
}

#[tokio::test]
async fn stalled_handshakes_make_way_for_an_honest_one() {
    let (mut listener, _) = listen(Admission::members(|_| true)).await;
    let mut stalled = Vec::new();
    for _ in 0..HANDSHAKES_MAX {
        stalled.push(TcpStream::connect(listener.local_addr()).await.unwrap());
    }
    let edge = node("edge-0", &operator());
    let _link = dial(&edge, listener.local_addr(), Purpose::Rounds).await.unwrap();
    assert_eq!(listener.accept().await.peer(), edge.peer());
}

#[tokio::test]
async fn a_flood_from_a_stranger_or_from_one_member_leaves_other_members_their_turn() {
    let flooder = SocketAddr::from(([127, 0, 0, 2], 0));
    for (is_member, reason) in [(false, "over_budget"), (true, "over_share")] {
        let members = Admission::members(move |from| is_member || from != flooder.ip());
        let (mut listener, metrics) = listen(members.and_strangers()).await;
        let flood =
            flood(&listener, (0..10 * FAMILIAR_HANDSHAKES_PER_SECOND).map(|_| flooder.ip()));
        let edge = node("edge-0", &operator());
        let honest = async {
            until_counted(&metrics, reason).await;
            dial(&edge, listener.local_addr(), Purpose::Rounds).await.unwrap()
        };
        let _link = tokio::select! {
            () = flood => panic!("the flood was never turned away"),
            link = honest => link,
        };
        assert_eq!(listener.accept().await.peer(), edge.peer());
    }
}

/// Whether the operator opens a link at once from each of 20 new addresses, beside so many `bots`.
async fn operator_passes_a_flood_from(bots: u32) -> bool {
    let (listener, metrics) = listen(anyone()).await;
    let host = |bot| Ipv4Addr::from_bits(0x7f01_0001 + bot).into();
    let flood = flood(&listener, (0..bots).cycle().take(200_000).map(host));
    let operator = async {
        until_counted(&metrics, "over_budget").await;
        for host in 1..=20 {
            let root = Identity::operator(operator()).bound_to(Some([127, 0, 2, host].into()));
            dial(&root, listener.local_addr(), Purpose::Registry).await?;
        }
        Ok::<_, LinkError>(())
    };
    tokio::select! {
        () = flood => panic!("the flood was never turned away"),
        dialled = operator => dialled.is_ok(),
    }
}

#[tokio::test]
async fn a_flood_of_strangers_leaves_a_new_address_its_turn() {
    assert!(operator_passes_a_flood_from(20).await);
}

#[tokio::test]
#[should_panic(expected = "known issue: a flood from very many addresses")]
async fn a_flood_from_very_many_addresses_leaves_a_new_address_its_turn() {
    let has_passed = operator_passes_a_flood_from(60_000).await;
    assert!(has_passed, "known issue: a flood from very many addresses turns the operator away");
}

/// One address opens two connections for each that the port accepts, however fast the machine is.
#[tokio::test]
#[should_panic(expected = "known issue: a flood that outruns the port")]
async fn a_flood_that_outruns_the_port_leaves_a_new_address_its_turn() {
    let knock = |port: SocketAddr| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_linger(Some(Duration::ZERO)).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, 2], 0)).into()).unwrap();
        drop(socket.connect(&port.into()));
    };
    let port = Arc::new(OnceLock::new());
    let flooded = port.clone();
    let on_accept = move |_| {
        (0..2).for_each(|_| knock(*flooded.get().unwrap()));
        false
    };
    let (listener, _) = listen(Admission::members(on_accept).and_strangers()).await;
    let port = *port.get_or_init(|| listener.local_addr());
    (0..2 * BACKLOG_MAX).for_each(|_| knock(port));
    for host in 1..=20 {
        let root = Identity::operator(operator()).bound_to(Some([127, 0, 2, host].into()));
        // The kernel repeats a dropped SYN after a second.
        let dialled =
            tokio::time::timeout(Duration::from_secs(1), dial(&root, port, Purpose::Registry));
        let has_passed = matches!(dialled.await, Ok(Ok(_)));
        assert!(has_passed, "known issue: a flood that outruns the port holds up the operator");
    }
}

#[tokio::test]
async fn a_key_that_reads_nothing_has_few_long_replies_built_for_it() {
    let (mut listener, _) = listen(anyone()).await;
    let (built, mut builds) = tokio::sync::mpsc::unbounded_channel();
    let mut ask = async |id: &'static str| {
        let asker = dial(&node(id, &operator()), listener.local_addr(), Purpose::Rounds).await;
        let (link, built) = (listener.accept().await, built.clone());
        let (reader, mut writer) = link.split();
        let build = move || built.send(id).map(|()| content(1, 16 << 20)).unwrap();
        tokio::spawn(async move {
            writer.send_long(&reader.allowance(), Duration::from_mins(5), build).await
        });
        asker.unwrap()
    };
    let (at_once, mut links) = (TURNS_PER_KEY / LONG_REPLY_TURNS, Vec::new());
    for _ in 0..3 * at_once {
        links.push(ask("thief").await);
    }
    for _ in 0..at_once {
        assert_eq!(builds.recv().await, Some("thief"));
    }
    links.push(ask("honest").await);
    assert_eq!(builds.recv().await, Some("honest"));
}

#[tokio::test]
async fn a_request_to_the_registry_is_not_sent_on_once_its_link_is_dropped() {
    let ((mut listener, _), me) = (listen(anyone()).await, node("core-1", &operator()));
    for purpose in [Purpose::Registry, Purpose::Detour, Purpose::Proxy] {
        let (near, mut far) =
            tokio::join!(dial(&me, listener.local_addr(), purpose), listener.accept());
        drop(near.unwrap());
        // A reset empties the sender's queue. After an orderly close, its kernel keeps trying.
        let Err(LinkError::Io(error)) = far.recv_bytes().await else {
            panic!("{purpose:?} was closed")
        };
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
}

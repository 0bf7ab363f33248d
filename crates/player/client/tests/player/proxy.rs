//! A network whose only way out is an HTTP proxy.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ridgeline_client::{Client, Config, Error, Via};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::edge::{TestEdge, block, config, fetch};
use crate::overlay::Overlay;
use crate::region::region;

/// How often any proxy was sent the password `secret`.
static WRONG_PASSWORDS: AtomicUsize = AtomicUsize::new(0);

/// Tunnels to the given targets only, for the user `a` with the password `b`.
async fn start_proxy(allowed: HashMap<String, SocketAddr>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let (mut stream, allowed) = (BufReader::new(stream), allowed.clone());
            tokio::spawn(async move {
                let mut head = String::new();
                while stream.read_line(&mut head).await? > 2 {}
                WRONG_PASSWORDS.fetch_add(head.contains("Basic YTpzZWNyZXQ=").into(), Relaxed);
                let target = head.strip_prefix("CONNECT ").and_then(|rest| rest.split(' ').next());
                let refusal = match target.and_then(|target| allowed.get(target)) {
                    _ if !head.contains("Basic YTpi\r\n") => "407 Proxy Authentication Required",
                    None => "403 Forbidden",
                    Some(address) => {
                        let mut edge = TcpStream::connect(address).await?;
                        stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
                        return copy_bidirectional(&mut stream, &mut edge).await.map(drop);
                    }
                };
                stream.write_all(format!("HTTP/1.1 {refusal}\r\n\r\n").as_bytes()).await
            });
        }
    });
    address
}

fn through(proxy: String, edge: &TestEdge) -> Config {
    let mut config = config(&[edge]);
    (config.proxy, config.ticket) = (Some(proxy), b"ticket".to_vec());
    config
}

#[tokio::test]
async fn a_download_and_its_ticket_pass_a_proxy_that_allows_either_port() {
    let overlay = Overlay::default();
    let (mut edge, (name, bytes)) =
        (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 3 << 20));
    let real = edge.edge.clone();
    let listed = &mut edge.edge;
    let _walls = [&mut listed.udp, &mut listed.http, listed.https.as_mut().unwrap()].map(block);
    for (listed, real) in
        [(edge.edge.http, real.http), (edge.edge.https.unwrap(), real.https.unwrap())]
    {
        let proxy = start_proxy([(listed.to_string(), real)].into()).await;
        let client = Client::new(through(format!("http://a:b@{proxy}"), &edge)).unwrap();
        assert!(fetch(&client, &name).await.unwrap() == bytes);
        assert_eq!(edge.state().hellos.pop().unwrap(), &b"ticket"[..]);
    }
}

#[tokio::test]
async fn the_proxy_looks_up_a_host_name() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    let proxy = start_proxy([("edges.invalid:443".into(), edge.edge.https.unwrap())].into()).await;
    let mut config = through(format!("http://a:b@{proxy}"), &edge);
    (config.edges, config.learn_edges) = (Vec::new(), true);
    config.edge_hosts = vec!["edges.invalid".parse().unwrap()];
    assert_eq!(fetch(&Client::new(config).unwrap(), &name).await.unwrap(), bytes);
}

#[tokio::test]
async fn a_proxy_that_refuses_is_named_or_passed_by() {
    let overlay = Overlay::default();
    let (edge, (name, bytes)) = (TestEdge::start(&overlay, "a"), overlay.publish("/studio/f", 100));
    let proxy = start_proxy(HashMap::new()).await;
    let mut config = through(format!("http://a:secret@{proxy}"), &edge);
    assert_eq!(fetch(&Client::new(config.clone()).unwrap(), &name).await.unwrap(), bytes);
    (config.via, config.timeout) = (Some(Via::Http), Duration::from_secs(1));
    let error = fetch(&Client::new(config).unwrap(), &name).await.unwrap_err().to_string();
    assert!(
        error.contains(&format!("the proxy {proxy}: it answers with HTTP status 407")),
        "{error}"
    );
    assert!(!error.contains("secret"));
    assert_eq!(WRONG_PASSWORDS.load(Relaxed), 2, "one for each client");
    assert!(matches!(Client::new(through("ftp://a".into(), &edge)), Err(Error::BadProxy)));
}

/// Passes no tunnel, and answers ordinary requests with `response`. Gives the heads of the first of
/// those for each edge, and of one more.
async fn ordinary_requests_answered(response: &'static str, edges: usize) -> Vec<String> {
    let (overlay, listener) = (Overlay::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let ((edges, mut config), (name, _)) =
        (region(&overlay, edges), overlay.publish("/studio/f", 100));
    config.proxy = Some(format!("http://a:b@{}", listener.local_addr().unwrap()));
    config.via = Some(Via::Http);
    let client = Client::new(config).unwrap();
    let player = tokio::spawn(async move { while fetch(&client, &name).await.is_err() {} });
    let mut heads = Vec::new();
    let is_unasked = |edge: &TestEdge, heads: &[String]| {
        !heads.iter().any(|head| head.contains(&format!("{}/", edge.edge.http)))
    };
    while heads.len() <= edges.len() || edges.iter().any(|edge| is_unasked(edge, &heads)) {
        let (mut stream, mut head) =
            (BufReader::new(listener.accept().await.unwrap().0), String::new());
        while stream.read_line(&mut head).await.unwrap_or(0) > 2 {}
        let is_ordinary = head.starts_with("GET ");
        let status = if is_ordinary { response } else { "403 Forbidden" };
        let _ = stream.write_all(format!("HTTP/1.1 {status}\r\n\r\n").as_bytes()).await;
        heads.extend(is_ordinary.then_some(head));
    }
    player.abort();
    heads
}

#[tokio::test]
async fn only_the_proxy_itself_can_refuse_the_password() {
    let (from_edge, from_proxy) = ("407 No", "407 No\r\nProxy-Authenticate: Basic realm=\"a\"");
    for (response, expected) in [(from_edge, [true, true]), (from_proxy, [true, false])] {
        let heads = ordinary_requests_answered(response, 1).await;
        let has_password = heads.iter().map(|head| head.contains("Basic YTpi"));
        assert!(has_password.eq(expected), "{heads:?}");
    }
}

/// Some proxies pass an edge's challenge on, and then it looks like their own.
#[tokio::test]
async fn a_challenge_for_one_edge_does_not_keep_the_password_from_the_next() {
    let heads = ordinary_requests_answered("407 No\r\nProxy-Authenticate: Basic", 3).await;
    let with_password = heads.iter().filter(|head| head.contains("Basic YTpi"));
    assert_eq!(with_password.count(), 2, "{heads:?}");
}

#[tokio::test]
async fn a_greeting_is_awaited_while_a_scanner_holds_it_for_six_seconds() {
    let overlay = Overlay::default();
    let edge = TestEdge::start(&overlay, "a");
    let (name, _) = overlay.publish("/studio/f", 100);
    let scanner = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut config = through(format!("http://{}", scanner.local_addr().unwrap()), &edge);
    config.via = Some(Via::Http);
    tokio::spawn(async move { fetch(&Client::new(config).unwrap(), &name).await });
    let mut held = loop {
        let mut stream = BufReader::new(scanner.accept().await.unwrap().0);
        let mut head = String::new();
        while stream.read_line(&mut head).await.unwrap_or(0) > 2 {}
        if head.starts_with("GET ") {
            break stream;
        }
    };
    let has_hung_up = timeout(Duration::from_secs(6), held.fill_buf()).await.is_ok();
    assert!(!has_hung_up);
}

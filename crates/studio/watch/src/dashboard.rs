//! The live page: three built-in files, the state that they fetch, and lists for other programs.

use std::io;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use bytes::Bytes;
use hyper::body::Incoming;
use hyper::http::uri::Authority;
use hyper::{Request, StatusCode, header};
use ridgeline_metrics::endpoint::http::{self, PLAIN, Response, not_found, respond};
use ridgeline_proof::Member;
use serde_json::Value;
use tokio::sync::{oneshot, watch};

use crate::discovery::{edges_in_service, prometheus_targets};
use crate::limits::SURVEY_GAP;
use crate::overview::Overview;
use crate::served::served;
use crate::survey::survey;

/// A running page. Dropping it closes the port.
#[derive(Debug)]
pub struct Dashboard {
    address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Dashboard {
    /// Serves the page from threads of its own. `members` is asked before each survey.
    pub fn start(
        address: SocketAddr,
        members: impl Fn() -> Vec<Member> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind(address).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { listener.try_into() })?;
        let (latest, state) = watch::channel(State::of(&Overview::default(), &[]));
        let (stop, stopped) = oneshot::channel();
        runtime.spawn(http::serve(listener, move |_, request| {
            page(request, address, &state.borrow())
        }));
        runtime.spawn(keep_surveying(Arc::new(members), latest));
        let thread = thread::Builder::new().name("dashboard".into()).spawn(move || {
            let _ = runtime.block_on(stopped);
            runtime.shutdown_background();
        })?;
        Ok(Self { address, running: Some((stop, thread)) })
    }

    /// Where a browser finds it.
    pub fn url(&self) -> String {
        format!("http://{}/", self.address)
    }
}

impl Drop for Dashboard {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}

async fn keep_surveying(
    members: Arc<dyn Fn() -> Vec<Member> + Send + Sync>,
    latest: watch::Sender<State>,
) {
    let mut overview = Overview::default();
    loop {
        let members = members.clone();
        let read = move || {
            let members = members();
            (survey(&members), members)
        };
        let Ok((readings, members)) = tokio::task::spawn_blocking(read).await else { return };
        overview.update(Instant::now(), readings);
        latest.send_replace(State::of(&overview, &members));
        tokio::time::sleep(SURVEY_GAP).await;
    }
}

/// What the latest survey gave, as JSON.
struct State {
    overview: Bytes,
    served: Bytes,
    /// These two are `None` rather than empty, since an empty list would have their readers drop
    /// every node, and the fault may be the watcher's own.
    targets: Option<Bytes>,
    edges: Option<Bytes>,
    made: Instant,
}

impl State {
    fn of(overview: &Overview, members: &[Member]) -> Self {
        let is_filled = |list: &Value| list.as_array().is_some_and(|list| !list.is_empty());
        let (targets, edges) = (prometheus_targets(members), edges_in_service(overview));
        Self {
            overview: serde_json::to_vec(overview).expect("it has only text keys").into(),
            served: served(overview).to_string().into(),
            targets: is_filled(&targets).then(|| targets.to_string().into()),
            edges: is_filled(&edges["edges"]).then(|| edges.to_string().into()),
            made: Instant::now(),
        }
    }

    fn answer(&self, json: Option<&Bytes>) -> Response {
        let Some(json) = json else {
            return respond(StatusCode::SERVICE_UNAVAILABLE, PLAIN, "the list would be empty\n");
        };
        let mut response = respond(StatusCode::OK, "application/json", json.clone());
        response.headers_mut().insert(header::AGE, self.made.elapsed().as_secs().into());
        response
    }
}

fn page(request: &Request<Incoming>, address: SocketAddr, state: &State) -> Response {
    if address.ip().is_loopback() && !names_this_host(request) {
        return respond(
            StatusCode::FORBIDDEN,
            PLAIN,
            "open this page as localhost, or by address\n",
        );
    }
    let (kind, body): (_, Bytes) = match request.uri().path() {
        "/" => ("text/html; charset=utf-8", include_str!("../page/index.html").into()),
        "/page.css" => ("text/css", include_str!("../page/page.css").into()),
        "/page.js" => ("text/javascript", include_str!("../page/page.js").into()),
        "/state.json" => return state.answer(Some(&state.overview)),
        "/served.json" => return state.answer(Some(&state.served)),
        "/targets.json" => return state.answer(state.targets.as_ref()),
        "/edges.json" => return state.answer(state.edges.as_ref()),
        _ => return not_found(),
    };
    respond(StatusCode::OK, kind, body)
}

/// Another site could otherwise point its own name at loopback, and read the page as its own.
fn names_this_host(request: &Request<Incoming>) -> bool {
    let named =
        request.headers().get(header::HOST).map(|host| Authority::try_from(host.as_bytes()));
    let Some(Ok(authority)) = named else { return false };
    let host = authority.host().trim_matches(['[', ']']);
    host == "localhost" || host.parse::<IpAddr>().is_ok()
}

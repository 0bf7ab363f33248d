//! HTTP proxies: which one leads to a target, and the password that it wants.

use std::sync::Arc;
use std::{env, io};

use hyper::Method;
use hyper::header::PROXY_AUTHORIZATION;
use hyper::http::request::Builder;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::dial::{Dialler, is_wrong_password};
use crate::Error;
use crate::limits::PASSWORD_TRIAL_MAX;

#[derive(Debug)]
pub(crate) struct Proxies {
    matcher: Matcher,
    password: Arc<Password>,
    /// The same as mirrors have shown it. Their challenges must not keep it from edges.
    mirrors_password: Arc<Password>,
    /// A variable that holds no proxy's URL. It is ignored, and named if no edge can be reached.
    pub ignored: Option<&'static str>,
}

/// A wrong password is sent once, or twice where there are no tunnels, since a few more times may
/// lock the account.
#[derive(Debug, Default)]
struct Password {
    /// Held by the request that tries it.
    trial: Mutex<()>,
    verdict: parking_lot::Mutex<Verdict>,
}

/// What answers have shown of the password. It can be changed or expire at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Verdict {
    #[default]
    Untried,
    Right,
    /// An ordinary request for this edge was challenged. The challenge may be the edge's own, so the
    /// password is tried for one more.
    Challenged(usize),
    Wrong,
}

impl Verdict {
    fn needs_trial(self) -> bool {
        matches!(self, Self::Untried | Self::Challenged(_))
    }

    /// Takes the outcome of a request for `edge` that had the password.
    fn note<T>(&mut self, edge: usize, is_tunnel: bool, outcome: &io::Result<T>) {
        *self = match (*self, outcome) {
            (Self::Wrong, _) => return,
            (_, Ok(_)) => Self::Right,
            (_, Err(error)) if !is_wrong_password(error) => return,
            _ if is_tunnel => Self::Wrong,
            (Self::Challenged(first), _) if first != edge => Self::Wrong,
            _ => Self::Challenged(edge),
        };
    }
}

/// The proxy that leads to one edge, which is the last field.
#[derive(Clone, Debug)]
pub(crate) struct Proxy(Intercept, Arc<Password>, usize);

impl Proxies {
    /// Takes the one that a program has set, or else the environment's.
    pub fn new(set: Option<&str>) -> Result<Self, Error> {
        // Under CGI, `HTTP_PROXY` comes from a header of the request.
        let is_cgi = env::var_os("REQUEST_METHOD").is_some();
        Self::with(set, |name| env::var(name).ok().filter(|_| !is_cgi))
    }

    fn with(set: Option<&str>, variable: impl Fn(&str) -> Option<String>) -> Result<Self, Error> {
        let either = |name: &str| {
            let mut values = [name, &name.to_lowercase()].map(&variable).into_iter().flatten();
            values.find(|value| !value.is_empty()).unwrap_or_default()
        };
        // Windows' `DOMAIN\user` is no part of a URL as it stands.
        let escaped = |url: &str| url.replace('\\', "%5C");
        let mut ignored = None;
        let mut url = |name: &'static str| {
            let url = escaped(&either(name));
            if Matcher::builder().all(&url).build_strict().is_ok() {
                return url;
            }
            ignored = Some(name);
            String::new()
        };
        let builder = match set {
            Some(url) => Matcher::builder().all(escaped(url)),
            None => {
                let builder = Matcher::builder().all(url("ALL_PROXY")).no(either("NO_PROXY"));
                builder.http(url("HTTP_PROXY")).https(url("HTTPS_PROXY"))
            }
        };
        let matcher = builder.build_strict().or(Err(Error::BadProxy))?;
        Ok(Self { matcher, password: Arc::default(), mirrors_password: Arc::default(), ignored })
    }

    /// The proxy for `host:port`. A tunnel carries either scheme, so one proxy serves for both.
    pub fn find(&self, edge: usize, target: &str, is_https: bool) -> Option<Proxy> {
        let schemes = if is_https { ["https", "http"] } else { ["http", "https"] };
        let find = |scheme| self.matcher.intercept(&format!("{scheme}://{target}").parse().ok()?);
        Some(Proxy(schemes.into_iter().find_map(find)?, self.password.clone(), edge))
    }

    /// The same for the mirror that has this `place`.
    pub fn find_for_mirror(&self, place: usize, target: &str, is_https: bool) -> Option<Proxy> {
        let Proxy(intercept, password, _) = self.find(place, target, is_https)?;
        let is_wrong = *password.verdict.lock() == Verdict::Wrong;
        Some(Proxy(
            intercept,
            if is_wrong { password } else { self.mirrors_password.clone() },
            place,
        ))
    }
}

impl Proxy {
    pub(super) async fn reach(&self, dialler: Dialler) -> io::Result<TcpStream> {
        if self.0.uri().scheme_str() != Some("http") {
            return Err(io::Error::other("only http:// proxies are supported"));
        }
        Ok(dialler.handshake(&self.address()).await?.stream)
    }

    /// Sends a request with the password, if there is one and it has not been refused.
    pub(super) async fn authorised<T, Sent: Future<Output = io::Result<T>>>(
        &self,
        request: Builder,
        send: impl FnOnce(Builder) -> Sent,
    ) -> io::Result<T> {
        let Some(credentials) = self.0.basic_auth() else {
            return send(request).await.map_err(|error| self.blame(error));
        };
        let (Password { trial, verdict }, edge) = (&*self.1, self.2);
        let mut alone = None;
        if verdict.lock().needs_trial() {
            alone = timeout(PASSWORD_TRIAL_MAX, trial.lock()).await.ok();
        }
        let known = *verdict.lock();
        let is_tunnel = request.method_ref() == Some(&Method::CONNECT);
        let is_sent = known != Verdict::Wrong && known != Verdict::Challenged(edge);
        let request =
            if is_sent { request.header(PROXY_AUTHORIZATION, credentials) } else { request };
        let _alone = alone.filter(|_| known.needs_trial());
        let outcome = send(request).await;
        if is_sent {
            verdict.lock().note(edge, is_tunnel, &outcome);
        }
        outcome.map_err(|error| self.blame(error))
    }

    pub(super) fn blame(&self, error: io::Error) -> io::Error {
        io::Error::new(error.kind(), format!("the proxy {}: {error}", self.address()))
    }

    fn address(&self) -> String {
        let uri = self.0.uri();
        format!("{}:{}", uri.host().unwrap_or_default(), uri.port_u16().unwrap_or(80))
    }
}

#[cfg(test)]
mod tests {
    use hyper::Response;
    use hyper::header::PROXY_AUTHENTICATE;

    use super::super::dial::refused_by_either;
    use super::*;

    fn found(variables: &[(&str, &str)]) -> Proxies {
        let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.into());
        Proxies::with(None, variable).unwrap()
    }

    /// Whether a request carries the password. The proxy answers it with `status`.
    async fn has_password(proxy: &Proxy, method: &Method, status: u16) -> bool {
        let mut is_sent = false;
        let send = |request: Builder| {
            is_sent = request.headers_ref().unwrap().contains_key(PROXY_AUTHORIZATION);
            let response = Response::builder().status(status).header(PROXY_AUTHENTICATE, "Basic");
            let refusal = refused_by_either(&response.body(()).unwrap());
            std::future::ready(if status == 200 { Ok(()) } else { Err(refusal) })
        };
        let _ = proxy.authorised(Builder::new().method(method), send).await;
        is_sent
    }

    #[tokio::test]
    async fn a_password_that_has_worked_is_sent_no_more_once_it_is_refused() {
        for (method, tries) in [(Method::CONNECT, 1), (Method::GET, 2)] {
            let proxies = found(&[("http_proxy", "http://ann:pw@proxy.example")]);
            let to = |edge| proxies.find(edge, "192.0.2.1:80", false).unwrap();
            assert!(has_password(&to(0), &method, 200).await);
            let mut sent = 0;
            for edge in [0, 0, 1, 2, 0, 1, 2] {
                sent += u32::from(has_password(&to(edge), &method, 407).await);
            }
            assert_eq!(sent, tries, "{method}");
        }
    }

    #[tokio::test]
    async fn edges_that_challenge_do_not_end_a_password_that_works_in_between() {
        let proxies = found(&[("http_proxy", "http://ann:pw@proxy.example")]);
        for (edge, status) in [(0, 200), (1, 407), (0, 200), (2, 407), (0, 200)] {
            let proxy = proxies.find(edge, "192.0.2.1:80", false).unwrap();
            assert!(has_password(&proxy, &Method::GET, status).await);
        }
    }

    #[tokio::test]
    async fn a_mirror_that_challenges_keeps_the_password_from_no_edge_and_no_other_mirror() {
        let proxies = found(&[("http_proxy", "http://ann:pw@proxy.example")]);
        let edge = |edge| proxies.find(edge, "192.0.2.1:80", false).unwrap();
        let mirror = |place| proxies.find_for_mirror(place, "192.0.2.2:80", false).unwrap();
        for (proxy, status) in [(edge(1), 407), (mirror(0), 407), (edge(0), 200), (mirror(1), 200)]
        {
            assert!(has_password(&proxy, &Method::GET, status).await);
        }
    }

    #[test]
    fn variables_are_read_as_people_set_them() {
        let set = [("HTTP_PROXY", ""), ("http_proxy", r"http://CORP\ann:pw@proxy.example:3128")];
        let proxy = found(&set).find(0, "192.0.2.1:80", false).unwrap();
        assert_eq!(proxy.address(), "proxy.example:3128");
        assert_eq!(proxy.0.basic_auth().unwrap(), "Basic Q09SUFxhbm46cHc=");
        assert_eq!(found(&[("https_proxy", "http://a b")]).ignored, Some("HTTPS_PROXY"));
    }
}

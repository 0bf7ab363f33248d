//! HTTP proxies: which one leads to a target, and the password that it wants.

use std::sync::Arc;
use std::{env, io};

use hyper::Method;
use hyper::header::PROXY_AUTHORIZATION;
use hyper::http::request::Builder;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, OnceCell};
use tokio::time::timeout;

use super::dial::{Dialler, is_wrong_password};
use crate::Error;
use crate::limits::PASSWORD_TRIAL_MAX;

#[derive(Debug)]
pub(crate) struct Proxies {
    matcher: Matcher,
    password: Arc<Password>,
    /// A variable that holds no proxy's URL. It is ignored, and named if no edge can be reached.
    pub ignored: Option<&'static str>,
}

/// A wrong password is sent once, or twice where there are no tunnels, since a few more times may
/// lock the account.
#[derive(Debug, Default)]
struct Password {
    /// Held by the request that tries it.
    trial: Mutex<()>,
    is_right: OnceCell<bool>,
    /// The first edge for which an ordinary request was challenged. The challenge may be that edge's
    /// own, so the password is tried for one more.
    challenged: OnceCell<usize>,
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
        Ok(Self { matcher, password: Arc::default(), ignored })
    }

    /// The proxy for `host:port`. A tunnel carries either scheme, so one proxy serves for both.
    pub fn find(&self, edge: usize, target: &str, is_https: bool) -> Option<Proxy> {
        let schemes = if is_https { ["https", "http"] } else { ["http", "https"] };
        let find = |scheme| self.matcher.intercept(&format!("{scheme}://{target}").parse().ok()?);
        Some(Proxy(schemes.into_iter().find_map(find)?, self.password.clone(), edge))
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
        let (Password { trial, is_right, challenged }, edge) = (&*self.1, self.2);
        let mut alone = None;
        if !is_right.initialized() {
            alone = timeout(PASSWORD_TRIAL_MAX, trial.lock()).await.ok();
        }
        let is_tunnel = request.method_ref() == Some(&Method::CONNECT);
        let is_sent = is_right.get().copied().unwrap_or(challenged.get() != Some(&edge));
        let request =
            if is_sent { request.header(PROXY_AUTHORIZATION, credentials) } else { request };
        let _alone = alone.filter(|_| !is_right.initialized());
        let outcome = send(request).await;
        match &outcome {
            _ if !is_sent => {}
            Ok(_) => _ = is_right.set(true),
            Err(error) if is_wrong_password(error) => {
                if !is_tunnel {
                    _ = challenged.set(edge);
                }
                if is_tunnel || challenged.get() != Some(&edge) {
                    _ = is_right.set(false);
                }
            }
            Err(_) => {}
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
    use super::*;

    fn found(variables: &[(&str, &str)]) -> Proxies {
        let variable = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.into());
        Proxies::with(None, variable).unwrap()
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

//! A mirror's URL. It takes only what every HTTP cache and proxy reads in the same way.

use std::fmt;
use std::net::Ipv6Addr;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::MIRROR_URL_BYTES_MAX;

/// Why text is not a [`MirrorUrl`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MirrorUrlError {
    /// It is over [`MIRROR_URL_BYTES_MAX`].
    #[error("a mirror's URL has at most {MIRROR_URL_BYTES_MAX} bytes, and this one has {0}")]
    TooLong(usize),
    /// It has another scheme, or none.
    #[error("a mirror's URL begins with http:// or https://")]
    Scheme,
    /// It has a user or a password.
    #[error("a mirror's URL cannot have a user or a password, since every launcher reads it")]
    User,
    /// Addresses are put after it, so nothing may follow its path.
    #[error("a mirror's URL cannot have a query or a fragment")]
    Query,
    /// The host is missing or malformed.
    #[error("{0:?} is not a host: give a name in ASCII, an IPv4 address, or an IPv6 one in [ ]")]
    Host(String),
    /// The port is malformed.
    #[error("{0:?} is not a port from 1 to 65535")]
    Port(String),
    /// Caches would fold or escape part of the path.
    #[error(
        "each part of a mirror's path has only ASCII letters, digits, '-', '_', '.' and '~', \
         and is not empty, \".\" or \"..\""
    )]
    Path,
}

/// `http[s]://host[:port][/path]`. Two are equal if they are spellings of the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct MirrorUrl(Arc<Parts>);

#[derive(Debug)]
struct Parts {
    given: String,
    is_tls: bool,
    host: String,
    port: u16,
    authority: String,
    path: String,
}

impl MirrorUrl {
    /// The text, exactly as given.
    pub fn as_str(&self) -> &str {
        &self.0.given
    }

    /// Whether it is HTTPS.
    pub fn is_tls(&self) -> bool {
        self.0.is_tls
    }

    /// In lower case, and with no brackets.
    pub fn host(&self) -> &str {
        &self.0.host
    }

    /// The port, which may be the scheme's.
    pub fn port(&self) -> u16 {
        self.0.port
    }

    /// The value of the header `Host`.
    pub fn authority(&self) -> &str {
        &self.0.authority
    }

    /// What goes before an address's path. It may be empty, and never ends in a slash.
    pub fn path(&self) -> &str {
        &self.0.path
    }

    /// Its one usual spelling, with no last slash.
    pub fn base(&self) -> String {
        let scheme = if self.is_tls() { "https" } else { "http" };
        format!("{scheme}://{}{}", self.authority(), self.path())
    }
}

impl FromStr for MirrorUrl {
    type Err = MirrorUrlError;

    fn from_str(text: &str) -> Result<Self, MirrorUrlError> {
        if text.len() > MIRROR_URL_BYTES_MAX {
            return Err(MirrorUrlError::TooLong(text.len()));
        }
        let (scheme, rest) = text.split_once("://").ok_or(MirrorUrlError::Scheme)?;
        let (is_tls, usual_port) = match scheme.to_ascii_lowercase().as_str() {
            "http" => (false, 80),
            "https" => (true, 443),
            _ => return Err(MirrorUrlError::Scheme),
        };
        if rest.contains(['?', '#']) {
            return Err(MirrorUrlError::Query);
        }
        let (authority, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
        if authority.contains('@') {
            return Err(MirrorUrlError::User);
        }
        let (host, port) = match authority.rsplit_once(':').filter(|_| !authority.ends_with(']')) {
            Some((host, port)) => (read_host(host)?, read_port(port)?),
            None => (read_host(authority)?, usual_port),
        };
        let path = path.strip_suffix('/').unwrap_or(path).to_owned();
        if !path.split('/').skip(1).all(is_plain_part) {
            return Err(MirrorUrlError::Path);
        }
        let mut authority = if host.contains(':') { format!("[{host}]") } else { host.clone() };
        if port != usual_port {
            authority = format!("{authority}:{port}");
        }
        Ok(Self(Arc::new(Parts { given: text.to_owned(), is_tls, host, port, authority, path })))
    }
}

fn read_host(text: &str) -> Result<String, MirrorUrlError> {
    let is_label = |label: &str| {
        (1..64).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let host = match text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
        Some(address) => address.parse::<Ipv6Addr>().ok().map(|address| address.to_string()),
        // Resolvers differ on numbers that are not a whole IPv4 address.
        None if text.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') => {
            text.parse::<std::net::Ipv4Addr>().ok().map(|address| address.to_string())
        }
        None => text.split('.').all(is_label).then(|| text.to_ascii_lowercase()),
    };
    host.ok_or_else(|| MirrorUrlError::Host(text.to_owned()))
}

fn read_port(text: &str) -> Result<u16, MirrorUrlError> {
    let port = text.parse().ok().filter(|&port| port > 0 && !text.starts_with('+'));
    port.ok_or_else(|| MirrorUrlError::Port(text.to_owned()))
}

fn is_plain_part(part: &str) -> bool {
    !matches!(part, "" | "." | "..")
        && part.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.~".contains(&byte))
}

impl TryFrom<String> for MirrorUrl {
    type Error = MirrorUrlError;

    fn try_from(text: String) -> Result<Self, MirrorUrlError> {
        text.parse()
    }
}

impl From<MirrorUrl> for String {
    fn from(url: MirrorUrl) -> Self {
        url.as_str().to_owned()
    }
}

impl PartialEq for MirrorUrl {
    fn eq(&self, other: &Self) -> bool {
        self.is_tls() == other.is_tls()
            && self.authority() == other.authority()
            && self.path() == other.path()
    }
}

impl Eq for MirrorUrl {}

impl fmt::Display for MirrorUrl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_url_are_equal_and_keep_their_text() {
        for (given, base, host, port) in [
            ("http://cdn.example", "http://cdn.example", "cdn.example", 80),
            ("HTTPS://CDN.Example:443/", "https://cdn.example", "cdn.example", 443),
            ("https://cdn.example:80/a/B/", "https://cdn.example:80/a/B", "cdn.example", 80),
            ("http://127.0.0.1:8080", "http://127.0.0.1:8080", "127.0.0.1", 8080),
            ("http://[0::1]", "http://[::1]", "::1", 80),
            ("https://[::1]:8443/x", "https://[::1]:8443/x", "::1", 8443),
        ] {
            let url: MirrorUrl = given.parse().unwrap();
            assert_eq!((url.as_str(), &*url.base()), (given, base));
            assert_eq!((url.host(), url.port()), (host, port));
            assert_eq!(base.parse(), Ok(url));
        }
    }

    #[test]
    fn each_mistake_is_named() {
        use MirrorUrlError::*;
        let host = |text: &str| Host(text.to_owned());
        for (given, error) in [
            ("cdn.example", Scheme),
            ("ftp://cdn.example", Scheme),
            (" http://cdn.example", Scheme),
            ("http://user:word@cdn.example", User),
            ("http://cdn.example/?token=1", Query),
            ("http://cdn.example#top", Query),
            ("http://", host("")),
            ("http://:80", host("")),
            ("http://a..b", host("a..b")),
            ("http://1.2.3", host("1.2.3")),
            ("http://bücher.example", host("bücher.example")),
            ("http://a\r\nb", host("a\r\nb")),
            ("http://::1", host(":")),
            ("http://[zz]:80", host("[zz]")),
            ("http://a:0", Port("0".into())),
            ("http://a:65536", Port("65536".into())),
            ("http://a:", Port(String::new())),
            ("http://a//", Path),
            ("http://a/b/../c", Path),
            ("http://a/b c", Path),
            ("http://a/%2e", Path),
            (&format!("http://a/{}", "b".repeat(300)), TooLong(309)),
        ] {
            assert_eq!(given.parse::<MirrorUrl>(), Err(error), "{given}");
        }
    }
}

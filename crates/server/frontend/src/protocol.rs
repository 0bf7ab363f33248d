//! What a port speaks.

use tokio_rustls::TlsAcceptor;

#[derive(Clone)]
pub(crate) enum Protocol {
    Asks,
    Http,
    Https(TlsAcceptor),
}

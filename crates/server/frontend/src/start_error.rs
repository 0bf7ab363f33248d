//! Why a frontend does not start.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use ridgeline_ticket::KeyError;
use rustls::pki_types::pem;

/// Why the ports could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// An address is taken, or is not this host's.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
    /// There is an HTTPS address and nothing to present on it.
    #[error("HTTPS needs both `certificate` and `private_key`, in the [http] section")]
    NoCertificate,
    /// The certificate or key file is missing or is not PEM.
    #[error("cannot read {0}: {1}")]
    Pem(PathBuf, pem::Error),
    /// The certificate or key file has no block of the kind that it should.
    #[error(
        "{0} has no PEM block of the right kind. It must not be DER or UTF-16, nor a key encrypted"
    )]
    NotPem(PathBuf),
    /// The certificate and key do not make a usable pair.
    #[error("cannot use the HTTPS certificate: {0}")]
    Tls(#[from] rustls::Error),
    /// A file of ticket keys cannot be used.
    #[error(transparent)]
    TicketKeys(#[from] KeyError),
    /// The access log cannot be opened.
    #[error("cannot write the access log {0}: {1}")]
    AccessLog(PathBuf, io::Error),
    /// The system refused a thread or a descriptor.
    #[error("cannot start a worker: {0}")]
    Worker(#[from] io::Error),
}

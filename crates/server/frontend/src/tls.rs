//! The certificate for HTTPS, which can be replaced while the port is open.

use std::path::Path;
use std::sync::Arc;

use arc_swap::ArcSwap;
use ridgeline_metrics::Gauge;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::{TLS12, TLS13};
use rustls::{CertificateError, Error};
use tokio_rustls::TlsAcceptor;

use crate::settings::HttpSettings;
use crate::start_error::StartError;

impl HttpSettings {
    /// Checks that the certificate and its key can be read, and belong together.
    pub fn check_certificate(&self) -> Result<(), StartError> {
        read(self).map(drop)
    }
}

/// What new connections are shown.
#[derive(Debug)]
pub struct Certificate {
    settings: HttpSettings,
    current: ArcSwap<CertifiedKey>,
    expiry: Gauge,
}

impl Certificate {
    /// Reads the files, and keeps `expiry` at the time when the certificate ends.
    pub fn load(settings: &HttpSettings, expiry: Gauge) -> Result<Arc<Self>, StartError> {
        let (key, expires) = read(settings)?;
        expiry.set(expires);
        let current = ArcSwap::from_pointee(key);
        Ok(Arc::new(Self { settings: settings.clone(), current, expiry }))
    }

    /// Reads the files again. If they are not a usable pair, the one in use stays.
    pub fn reload(&self) -> Result<(), StartError> {
        let (key, expires) = read(&self.settings)?;
        if key.cert != self.current.load().cert {
            self.current.store(Arc::new(key));
            self.expiry.set(expires);
            tracing::info!("now using a new HTTPS certificate");
        }
        Ok(())
    }

    /// Shows each new connection the latest certificate.
    pub fn acceptor(self: Arc<Self>) -> Result<TlsAcceptor, StartError> {
        let mut config = rustls::ServerConfig::builder_with_provider(Arc::new(default_provider()))
            // The TLS that is built into Windows 10 stops at 1.2.
            .with_protocol_versions(&[&TLS13, &TLS12])?
            .with_no_client_auth()
            .with_cert_resolver(self);
        config.alpn_protocols = vec![b"http/1.1".to_vec(), b"http/1.0".to_vec()];
        Ok(Arc::new(config).into())
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.load_full())
    }
}

/// The chain with its key, and when the edge's own certificate expires.
pub(crate) fn read(settings: &HttpSettings) -> Result<(CertifiedKey, i64), StartError> {
    let (Some(certificate), Some(key)) = (&settings.certificate, &settings.private_key) else {
        return Err(StartError::NoCertificate);
    };
    let unreadable = |path: &Path, error| match error {
        pem::Error::NoItemsFound => StartError::NotPem(path.to_owned()),
        error => StartError::Pem(path.to_owned(), error),
    };
    let read_chain = |pem: Vec<u8>| {
        let chain = CertificateDer::pem_slice_iter(&pem).collect::<Result<Vec<_>, _>>()?;
        if chain.is_empty() { Err(pem::Error::NoItemsFound) } else { Ok(chain) }
    };
    let chain = read_pem(certificate).and_then(read_chain);
    let chain = chain.map_err(|error| unreadable(certificate, error))?;
    let secret = read_pem(key).and_then(|pem| PrivateKeyDer::from_pem_slice(&pem));
    let key = secret.map_err(|error| unreadable(key, error))?;
    let key = CertifiedKey::from_der(chain, key, &default_provider())?;
    let (_, own) = x509_parser::parse_x509_certificate(key.end_entity_cert()?)
        .or(Err(Error::from(CertificateError::BadEncoding)))?;
    let expires = own.validity().not_after.timestamp();
    Ok((key, expires))
}

/// The parser skips a block in silence if a byte order mark comes before it. A chain that was joined
/// from several files can have one before each.
fn read_pem(path: &Path) -> Result<Vec<u8>, pem::Error> {
    let bytes = std::fs::read(path).map_err(pem::Error::Io)?;
    Ok(String::from_utf8_lossy(&bytes).replace('\u{feff}', "").into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_files(chain: &[u8], key: &str) -> Result<usize, StartError> {
        let folder = tempfile::tempdir().unwrap();
        let write = |name: &str, bytes: &[u8]| {
            std::fs::write(folder.path().join(name), bytes).unwrap();
            Some(folder.path().join(name))
        };
        let certificate = write("chain.pem", chain);
        let private_key = write("key.pem", key.as_bytes());
        read(&HttpSettings { certificate, private_key }).map(|(key, _)| key.cert.len())
    }

    #[test]
    fn files_from_a_windows_editor_are_read_whole_or_named() {
        let made = rcgen::generate_simple_self_signed(["edge".into()]).unwrap();
        let saved = |pem: String| format!("\u{feff}{}", pem.replace('\n', "\r\n"));
        let chain = saved(made.cert.pem()).repeat(2);
        let key = saved(made.signing_key.serialize_pem());
        assert_eq!(read_files(chain.as_bytes(), &key).unwrap(), 2);

        let utf16 = Vec::from_iter(chain.encode_utf16().flat_map(u16::to_le_bytes));
        let error = read_files(&utf16, &key).unwrap_err().to_string();
        assert!(error.contains("chain.pem") && error.contains("UTF-16"), "{error}");
    }
}

//! TLS 1.3 with raw Ed25519 keys at both ends.

use std::sync::Arc;

use ed25519_dalek::pkcs8::{DecodePublicKey, EncodePrivateKey};
use ed25519_dalek::{SigningKey, VerifyingKey};
use ridgeline_proof::{PublicKey, SecretKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    ServerConfig, SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// The levels that this build can name, highest first. A link is of the highest that both ends know.
/// The last is listed only so that its refusal can say why.
const ALPN: [(u8, &[u8]); 3] =
    [(crate::LEVEL, b"ridgeline/7"), (4, b"ridgeline/6"), (3, b"ridgeline/5")];

pub(crate) struct Tls {
    pub(crate) connector: TlsConnector,
    pub(crate) acceptor: TlsAcceptor,
}

impl Tls {
    pub(crate) fn new(secret: &SecretKey) -> Self {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let verifier = Arc::new(KeyHolder(provider.signature_verification_algorithms));
        let key = raw_key(secret);
        let known = ALPN.iter().filter(|(level, _)| *level <= crate::own_level());
        let protocols: Vec<_> = known.map(|(_, name)| name.to_vec()).collect();

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.alpn_protocols = protocols.clone();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.alpn_protocols = protocols;
        server.send_tls13_tickets = 0;

        Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() }
    }
}

fn raw_key(secret: &SecretKey) -> Arc<CertifiedKey> {
    let pkcs8 = SigningKey::from_bytes(&secret.seed()).to_pkcs8_der().expect("a fixed-size key");
    let key = aws_lc_rs::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(pkcs8.as_bytes()))
        .expect("the provider reads PKCS #8 Ed25519 keys");
    let public = key.public_key().expect("the provider exports Ed25519 public keys").to_vec();
    Arc::new(CertifiedKey::new(vec![public.into()], key))
}

/// `None` if the peer named no protocol.
pub(crate) fn level(connection: &CommonState) -> Option<u8> {
    let agreed = connection.alpn_protocol()?;
    ALPN.iter().find(|(_, name)| *name == agreed).map(|(level, _)| *level)
}

/// The key that the peer proved it holds, once the handshake is over.
pub(crate) fn peer_key(connection: &CommonState) -> Option<PublicKey> {
    let key = VerifyingKey::from_public_key_der(connection.peer_certificates()?.first()?).ok()?;
    Some(PublicKey(key.to_bytes()))
}

/// Accepts any key whose holder signs the handshake. Whether that key is anyone's is settled by
/// the credential in the greeting, before a `Link` exists.
#[derive(Debug)]
struct KeyHolder(WebPkiSupportedAlgorithms);

/// The methods that rustls's two verifier traits have in common.
macro_rules! raw_key_handshake {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signed, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyHolder {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    raw_key_handshake!();
}

impl ClientCertVerifier for KeyHolder {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    raw_key_handshake!();
}

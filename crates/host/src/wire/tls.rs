//! Mutual TLS 1.3 on raw Ed25519 keys (RFC 7250): no certificates, no authorities, no resumption.
//!
//! An identity key signs both handshakes and statements. The two cannot be confused: what TLS signs
//! starts with 64 spaces, and a statement starts with its namespace.

use crate::LinkKind;
use bulkhead_primitives::{PublicKey, SecretKey};
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, SignatureScheme,
    client::{
        AlwaysResolvesClientRawPublicKeys, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
    },
    crypto::{CryptoProvider, verify_tls13_signature_with_raw_key},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};
use std::sync::{Arc, LazyLock};
use zeroize::Zeroizing;

#[cfg(not(target_family = "wasm"))]
use rustls::crypto::aws_lc_rs as provider;
// AWS-LC does not build for a browser.
#[cfg(target_family = "wasm")]
use rustls::crypto::ring as provider;

/// What precedes an Ed25519 key in its DER forms (RFC 8410).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

#[cfg_attr(
    target_family = "wasm",
    expect(deprecated, reason = "it lacks only algorithms that we do not use")
)]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![provider::cipher_suite::TLS13_AES_128_GCM_SHA256],
        kx_groups: vec![provider::kx_group::X25519],
        ..provider::default_provider()
    })
});

pub fn client(
    key: &SecretKey,
    server: &PublicKey,
    kind: LinkKind,
) -> Result<Arc<ClientConfig>, Error> {
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Only(server.clone(), kind)))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity(
            key,
        )?)));
    config.resumption = Resumption::disabled();
    config.enable_sni = false;
    config.alpn_protocols = vec![kind.alpn().into()];
    Ok(Arc::new(config))
}

pub fn server(key: &SecretKey) -> Result<Arc<ServerConfig>, Error> {
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(Arc::new(Anyone))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity(
            key,
        )?)));
    config.alpn_protocols = LinkKind::ALL.map(|kind| kind.alpn().into()).into();
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(Arc::new(config))
}

/// The key that the other end of a finished handshake proved to hold.
pub fn peer(session: &CommonState) -> Result<PublicKey, Error> {
    parse(
        session
            .peer_certificates()
            .and_then(<[_]>::first)
            .ok_or(Error::NoCertificatesPresented)?,
    )
}

/// What the two ends of a finished handshake agreed on. TLS itself lets a peer name nothing, and we
/// do not.
pub fn kind(session: &CommonState) -> Result<LinkKind, Error> {
    let is_agreed = |kind: &LinkKind| session.alpn_protocol() == Some(kind.alpn().as_bytes());
    LinkKind::ALL
        .into_iter()
        .find(is_agreed)
        .ok_or(Error::NoApplicationProtocol)
}

fn identity(key: &SecretKey) -> Result<Arc<CertifiedKey>, Error> {
    let secret = Zeroizing::new([SECRET_PREFIX, key.expose_seed()].concat());
    let signer = provider::sign::any_eddsa_type(&secret.as_slice().into())?;
    let public = [PUBLIC_PREFIX, &key.public().to_bytes()].concat();
    Ok(Arc::new(CertifiedKey::new(vec![public.into()], signer)))
}

pub fn parse(presented: &CertificateDer) -> Result<PublicKey, Error> {
    let key = presented
        .strip_prefix(PUBLIC_PREFIX)
        .and_then(|bytes| PublicKey::from_bytes(bytes).ok());
    key.ok_or(CertificateError::BadEncoding.into())
}

/// The part of the two verifiers that is the same: the peer must have signed this very handshake.
macro_rules! demand_proof_of_key {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(Error::General("TLS 1.2 is not spoken here".into()))
        }

        fn verify_tls13_signature(
            &self,
            transcript: &[u8],
            key: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                transcript,
                &key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct Only(PublicKey, LinkKind);

impl ServerCertVerifier for Only {
    demand_proof_of_key!();

    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let is_expected = presented.strip_prefix(PUBLIC_PREFIX) == Some(&self.0.to_bytes());
        if is_expected || !self.1.checks_peer() {
            Ok(ServerCertVerified::assertion())
        } else {
            Err(Error::General(format!(
                "whoever answered does not have the key {}",
                self.0
            )))
        }
    }
}

#[derive(Debug)]
struct Anyone;

impl ClientCertVerifier for Anyone {
    demand_proof_of_key!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        parse(presented).map(|_| ClientCertVerified::assertion())
    }
}

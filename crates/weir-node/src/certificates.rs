//! The cluster's certificate authority and the certificates that identify hubs.
//!
//! A hub's identity is the DNS name `NAME.hub.weir.internal` in its certificate, so it does not depend on
//! the address through which the hub is reached. The certificate also names the hub's host, for HTTPS
//! clients. Certificates are valid from 1975 to 4096: a wrong clock must not partition the cluster, and
//! removal from the membership, not expiry, revokes a hub.

use std::collections::BTreeSet;
use std::net::IpAddr;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, ServerName};
use weir_sync::HubAddress;

use crate::config::parse_address;
use crate::error::NodeError;

/// rcgen's default is P-384, for which ring has no assembly (journal/design/small-push-throughput.md).
const KEY_ALGORITHM: &rcgen::SignatureAlgorithm = &rcgen::PKCS_ECDSA_P256_SHA256;

pub(crate) const HUB_IDENTITY_SUFFIX: &str = ".hub.weir.internal";

/// A certificate and its private key, both as PEM text.
#[derive(Clone)]
pub struct CertifiedKey {
    /// The certificate.
    pub certificate: String,
    /// Its private key.
    pub private_key: String,
}

/// Generates a self-signed certificate authority whose subject names `repository`.
pub(crate) fn generate_authority(repository: &str) -> Result<CertifiedKey, NodeError> {
    let generate = || -> Result<CertifiedKey, rcgen::Error> {
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name = build_subject(&format!("weir cluster {repository:.16}"));
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(CertifiedKey {
            certificate: parameters.self_signed(&key)?.pem(),
            private_key: key.serialize_pem(),
        })
    };
    generate().map_err(|error| {
        NodeError::InvalidArgument(format!("cannot generate a certificate authority: {error}"))
    })
}

/// Generates a key for `hub` and a certificate that is valid for both ends of a TLS connection.
pub(crate) fn issue_hub_certificate(
    authority: &CertifiedKey,
    hub: &HubAddress,
    extra_names: &[String],
) -> Result<CertifiedKey, NodeError> {
    let names = list_certificate_names(hub, extra_names)?;
    let issue = || -> Result<CertifiedKey, rcgen::Error> {
        let issuer = Issuer::from_ca_cert_pem(
            &authority.certificate,
            KeyPair::from_pem(&authority.private_key)?,
        )?;
        let key = KeyPair::generate_for(KEY_ALGORITHM)?;
        let mut parameters = CertificateParams::new(names)?;
        parameters.distinguished_name = build_subject(&hub.name);
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages = vec![
            ExtendedKeyUsagePurpose::ServerAuth,
            ExtendedKeyUsagePurpose::ClientAuth,
        ];
        parameters.use_authority_key_identifier_extension = true;
        let certificate = parameters.signed_by(&key, &issuer)?.pem();
        Ok(CertifiedKey {
            certificate,
            private_key: key.serialize_pem(),
        })
    };
    issue().map_err(|error| {
        NodeError::InvalidArgument(format!(
            "cannot issue a certificate for hub {}: {error}",
            hub.name
        ))
    })
}

/// Checks that `name` is a DNS name or an IP address that a hub's certificate may have.
pub fn validate_certificate_name(name: &str) -> Result<(), NodeError> {
    let is_reserved = name
        .to_ascii_lowercase()
        .trim_end_matches('.')
        .ends_with(HUB_IDENTITY_SUFFIX);
    if is_reserved || ServerName::try_from(name).is_err() {
        return Err(NodeError::InvalidArgument(format!(
            "invalid certificate name {name:?}: expected an IP address, or a DNS name outside {HUB_IDENTITY_SUFFIX}"
        )));
    }
    Ok(())
}

fn list_certificate_names(
    hub: &HubAddress,
    extra_names: &[String],
) -> Result<Vec<String>, NodeError> {
    let (host, _) = parse_address(&hub.address)?;
    let mut hosts = BTreeSet::from([host]);
    if host.eq_ignore_ascii_case("localhost")
        || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
    {
        hosts.extend(["localhost", "127.0.0.1", "::1"]);
    }
    for name in extra_names {
        validate_certificate_name(name)?;
        hosts.insert(name);
    }
    let mut names = vec![format_hub_identity(&hub.name)];
    names.extend(hosts.into_iter().map(str::to_owned));
    Ok(names)
}

/// Returns the DNS name under which the hub `hub_name` proves its identity.
pub(crate) fn format_hub_identity(hub_name: &str) -> String {
    format!("{hub_name}{HUB_IDENTITY_SUFFIX}")
}

/// Returns the hub name in `certificate`. Does not verify the certificate.
pub(crate) fn parse_hub_name(certificate: &CertificateDer<'_>) -> Option<String> {
    let certificate = webpki::EndEntityCert::try_from(certificate).ok()?;
    certificate
        .valid_dns_names()
        .find_map(|name| name.strip_suffix(HUB_IDENTITY_SUFFIX))
        .map(str::to_owned)
}

fn build_subject(common_name: &str) -> DistinguishedName {
    let mut subject = DistinguishedName::new();
    subject.push(DnType::CommonName, common_name);
    subject
}

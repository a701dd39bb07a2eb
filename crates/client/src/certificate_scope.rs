//! Keeps a node's self-signed certificate from authenticating any host but its own.

use std::net::IpAddr;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{DigitallySignedStruct, RootCertStore, SignatureScheme};
use x509_parser::extensions::GeneralName;
use x509_parser::parse_x509_certificate;

use crate::trust_roots::start_config;

/// Returns whether `certificate` has the basic constraint `CA:FALSE`.
fn is_end_entity(certificate: &[u8]) -> bool {
    parse_x509_certificate(certificate).is_ok_and(
        |(_, parsed)| matches!(parsed.basic_constraints(), Ok(Some(found)) if !found.value.ca),
    )
}

/// Returns whether `certificate`, in any program's CA file, would authenticate only `host`. A node
/// signs its own certificate, so a member's replica can put anything there.
pub(crate) fn is_limited_to_host(certificate: &[u8], host: &str) -> bool {
    let Ok((_, parsed)) = parse_x509_certificate(certificate) else { return false };
    let Ok(Some(names)) = parsed.subject_alternative_name() else { return false };
    let address = host.trim_matches(['[', ']']).parse();
    let names_only_host = match (&names.value.general_names[..], address) {
        ([GeneralName::DNSName(name)], Err(_)) => name.eq_ignore_ascii_case(host),
        ([GeneralName::IPAddress(octets)], Ok(IpAddr::V4(address))) => *octets == address.octets(),
        ([GeneralName::IPAddress(octets)], Ok(IpAddr::V6(address))) => *octets == address.octets(),
        _ => false,
    };
    // Without a DNS name, OpenSSL matches the common name. No host name has a space.
    let mut common_names = parsed.subject().iter_common_name();
    names_only_host
        && common_names.all(|name| name.as_str().is_ok_and(|name| name.trim().contains(' ')))
        && is_end_entity(certificate)
}

/// Verifies a server against a CA file. Unlike rustls's verifier, which ignores a trust anchor's
/// basic constraints, it trusts an entry with `CA:FALSE` only for the hosts that the entry names.
#[derive(Debug)]
pub(crate) struct CaFileVerifier {
    authorities: RootCertStore,
    end_entities: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl CaFileVerifier {
    pub fn new(certificates: Vec<CertificateDer<'static>>) -> Result<Self, rustls::Error> {
        let (mut authorities, mut end_entities) = (RootCertStore::empty(), Vec::new());
        for certificate in certificates {
            if is_end_entity(&certificate) {
                ParsedCertificate::try_from(&certificate)?;
                end_entities.push(certificate);
            } else {
                authorities.add(certificate)?;
            }
        }
        let algorithms = start_config().crypto_provider().signature_verification_algorithms;
        Ok(Self { authorities, end_entities, algorithms })
    }
}

impl ServerCertVerifier for CaFileVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        server_name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let anchors = &mut self.authorities.clone();
        for entry in &self.end_entities {
            if verify_server_name(&entry.try_into()?, server_name).is_ok() {
                anchors.add(entry.clone())?;
            }
        }
        let (parsed, algorithms) = (ParsedCertificate::try_from(certificate)?, self.algorithms.all);
        verify_server_cert_signed_by_trust_anchor(
            &parsed,
            anchors,
            intermediates,
            now,
            algorithms,
        )?;
        verify_server_name(&parsed, server_name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

    use super::*;

    const AUTHORITY: IsCa = IsCa::Ca(BasicConstraints::Unconstrained);

    fn build_parameters(hosts: &[&str], common_name: &str, is_ca: IsCa) -> CertificateParams {
        let hosts = Vec::from_iter(hosts.iter().map(|host| host.to_string()));
        let mut parameters = CertificateParams::new(hosts).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, common_name);
        parameters.is_ca = is_ca;
        parameters
    }

    #[test]
    fn only_an_authority_in_a_ca_file_issues_certificates() {
        for (is_ca, is_authority) in [(AUTHORITY, true), (IsCa::ExplicitNoCa, false)] {
            let [key, issued_key] = [(); 2].map(|()| KeyPair::generate().unwrap());
            let parameters = build_parameters(&["replica.test"], "replica 1", is_ca);
            let entry = parameters.self_signed(&key).unwrap();
            let issued = build_parameters(&["gateway.test"], "gateway 1", IsCa::ExplicitNoCa);
            let issued = issued.signed_by(&issued_key, &Issuer::new(parameters, key)).unwrap();
            let verifier = CaFileVerifier::new(vec![entry.der().clone()]).unwrap();
            let is_accepted = |certificate: &rcgen::Certificate, host: &str| {
                let (name, now) = (host.try_into().unwrap(), UnixTime::now());
                verifier.verify_server_cert(certificate.der(), &[], &name, &[], now).is_ok()
            };
            assert_eq!(is_accepted(&issued, "gateway.test"), is_authority);
            assert_eq!(is_accepted(&entry, "replica.test"), !is_authority);
            assert!(!is_accepted(&issued, "replica.test") && !is_accepted(&entry, "gateway.test"));
        }
    }

    #[test]
    fn a_certificate_that_covers_another_host_is_refused() {
        for (hosts, common_name, is_ca, host, expected) in [
            (&["a.test"][..], "node 1", IsCa::ExplicitNoCa, "A.test", true),
            (&["192.0.2.1"], "node 1", IsCa::ExplicitNoCa, "192.0.2.1", true),
            (&["2001:db8::1"], "node 1", IsCa::ExplicitNoCa, "[2001:db8::1]", true),
            (&["192.0.2.2"], "node 1", IsCa::ExplicitNoCa, "192.0.2.1", false),
            (&["192.0.2.1"], "b.test", IsCa::ExplicitNoCa, "192.0.2.1", false),
            (&["a.test", "b.test"], "node 1", IsCa::ExplicitNoCa, "a.test", false),
            (&["a.test"], "node 1", AUTHORITY, "a.test", false),
            (&["a.test"], "node 1", IsCa::NoCa, "a.test", false),
        ] {
            let (parameters, key) =
                (build_parameters(hosts, common_name, is_ca), KeyPair::generate());
            let certificate = parameters.self_signed(&key.unwrap()).unwrap();
            assert_eq!(is_limited_to_host(certificate.der(), host), expected, "{parameters:?}");
        }
    }
}

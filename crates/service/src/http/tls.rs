//! The service's certificate. One that has been renewed is taken up with no restart.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use patchswarm_runtime::files;
use rustls_platform_verifier::Verifier;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::CertificateError::UnknownIssuer;
use tokio_rustls::rustls::client::danger::ServerCertVerifier;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use tokio_rustls::rustls::{self, ServerConfig};
use url::Url;

use crate::{Error, lock};

/// Two files in PEM form, as an authority's client writes them.
#[derive(Clone, Debug)]
pub struct Certificate {
    /// The server's certificate, and then any between it and the authority.
    pub chain: PathBuf,
    /// Its private key.
    pub key: PathBuf,
}

pub(crate) struct Tls {
    files: Certificate,
    /// Those in the service's URLs.
    hosts: Vec<ServerName<'static>>,
    current: Mutex<Loaded>,
}

#[derive(Clone)]
struct Loaded {
    acceptor: TlsAcceptor,
    chain: Vec<CertificateDer<'static>>,
    texts: [String; 2],
}

/// What a player would make of a certificate, from the worst to the best.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Refused,
    /// This machine does not know its authority. Players may.
    Unknown,
    Accepted,
}

impl Tls {
    pub(crate) fn load(files: Certificate, urls: &[String]) -> Result<Self, Error> {
        let name = |url: &String| {
            let url = Url::parse(url).ok()?;
            ServerName::try_from(url.host_str()?.trim_matches(['[', ']']).to_owned()).ok()
        };
        let current = Mutex::new(files.load(files.read()?)?);
        Ok(Self { files, hosts: urls.iter().filter_map(name).collect(), current })
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        lock(&self.current).acceptor.clone()
    }

    /// Takes up a renewed certificate, unless players would think worse of it. The error is for the operator.
    pub(crate) fn reload(&self, now_ms: u64) -> Result<(), String> {
        let stays = |why: String| format!("The earlier certificate stays in use: {why}.");
        let (texts, current) =
            (self.files.read().map_err(|it| stays(it.to_string()))?, lock(&self.current).clone());
        let (mut verdict, mut why) = self.judge(&current, now_ms);
        if texts != current.texts {
            let (renewed, before) =
                (self.files.load(texts).map_err(|it| stays(it.to_string()))?, verdict);
            (verdict, why) = self.judge(&renewed, now_ms);
            if verdict < before {
                return Err(stays(format!(
                    "players would refuse {}: {why}",
                    self.files.chain.display()
                )));
            }
            *lock(&self.current) = renewed;
            tracing::info!("the service has a new certificate");
        }
        (verdict > Verdict::Refused)
            .then_some(())
            .ok_or(format!("Players refuse the service's certificate: {why}."))
    }

    /// For the host that it suits best, since each server may have its own. The certificate's own last link stands in
    /// for an unknown authority, so that its dates and names are still checked.
    fn judge(&self, Loaded { chain, .. }: &Loaded, now_ms: u64) -> (Verdict, String) {
        let (provider, now) =
            (Arc::new(provider()), UnixTime::since_unix_epoch(Duration::from_millis(now_ms)));
        let known = Verifier::new(provider.clone());
        let own = Verifier::new_with_extra_roots(chain.last().cloned(), provider);
        let check = |verifier: &Result<Verifier, rustls::Error>, host| {
            let verifier = verifier.as_ref().map_err(Clone::clone)?;
            verifier.verify_server_cert(&chain[0], &chain[1..], host, &[], now)
        };
        let judge = |host| match check(&known, host).map_err(|why| (why, check(&own, host))) {
            Ok(_) => (Verdict::Accepted, String::new()),
            Err((why, Ok(_) | Err(rustls::Error::InvalidCertificate(UnknownIssuer)))) => {
                (Verdict::Unknown, why.to_string())
            }
            Err((_, Err(why))) => (Verdict::Refused, why.to_string()),
        };
        self.hosts.iter().map(judge).max().unwrap_or((Verdict::Unknown, String::new()))
    }
}

#[allow(deprecated, reason = "the transport and the web client use ring too")]
fn provider() -> CryptoProvider {
    // Every client has one of these. P-384 would take more time than all else that a ticket needs.
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..ring::default_provider() }
}

impl Certificate {
    fn read(&self) -> Result<[String; 2], Error> {
        Ok([
            files::text(&files::read_small(&self.chain)?),
            files::text(&files::read_small(&self.key)?),
        ])
    }

    fn load(&self, texts: [String; 2]) -> Result<Loaded, Error> {
        // `cat` puts no newline between two files that lack their last.
        let [chain, key] =
            texts.each_ref().map(|it| it.replace("----------BEGIN", "-----\n-----BEGIN"));
        let unfit = |path: &Path, reason: &str| Error::Certificate {
            path: path.into(),
            reason: reason.into(),
        };
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(chain.as_bytes()).collect();
        let chain = chain.ok().filter(|it| !it.is_empty());
        let chain =
            chain.ok_or_else(|| unfit(&self.chain, "it holds no certificate in PEM form"))?;
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes());
        let key =
            key.map_err(|_| unfit(&self.key, "it holds no unencrypted private key in PEM form"))?;
        let builder = ServerConfig::builder_with_provider(Arc::new(provider()));
        let builder = builder.with_safe_default_protocol_versions().expect("ring has them all");
        let mut config = builder
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key)
            .map_err(|error| match error {
                rustls::Error::InconsistentKeys(_) => {
                    unfit(&self.key, "it is not the key of the chain's first certificate")
                }
                error => unfit(&self.key, &error.to_string()),
            })?;
        // No client of ours comes back to resume a session.
        config.send_tls13_tickets = 0;
        Ok(Loaded { acceptor: Arc::new(config).into(), chain, texts })
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    use super::*;

    /// In 2030.
    const NOW_MS: u64 = 1_900_000_000_000;

    fn renew(files: &Certificate, host: &str, years: (i32, i32)) -> String {
        let (key, mut params) =
            (KeyPair::generate().unwrap(), CertificateParams::new([host.into()]).unwrap());
        (params.not_before, params.not_after) =
            (date_time_ymd(years.0, 1, 1), date_time_ymd(years.1, 1, 1));
        let pem = params.self_signed(&key).unwrap().pem();
        std::fs::write(&files.chain, &pem).unwrap();
        std::fs::write(&files.key, key.serialize_pem()).unwrap();
        pem
    }

    #[test]
    fn a_certificate_that_players_would_refuse_does_not_replace_a_good_one() {
        let folder = tempfile::tempdir().unwrap();
        let files =
            Certificate { chain: folder.path().join("chain"), key: folder.path().join("key") };
        let good = renew(&files, "eu.test", (2029, 2031));
        let tls =
            Tls::load(files.clone(), &["https://us.test".into(), "https://eu.test:7443".into()])
                .unwrap();
        for (host, years) in
            [("eu.test", (2020, 2021)), ("eu.test", (2040, 2041)), ("shop.test", (2029, 2031))]
        {
            renew(&files, host, years);
            assert!(tls.reload(NOW_MS).unwrap_err().contains("stays in use"));
            assert_eq!(lock(&tls.current).texts[0], good);
        }
        let renewed = renew(&files, "eu.test", (2030, 2032));
        std::fs::write(&files.chain, format!("{}{renewed}", renewed.trim())).unwrap();
        assert_eq!((tls.reload(NOW_MS), lock(&tls.current).chain.len()), (Ok(()), 2));
        assert!(tls.reload(NOW_MS * 2).unwrap_err().contains("Players refuse"));
    }
}

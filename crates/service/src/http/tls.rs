//! The service's certificate. One that has been renewed is taken up with no restart.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use patchswarm_runtime::files;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{self, ServerConfig};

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
    /// With the texts that it was made from.
    current: Mutex<(TlsAcceptor, [String; 2])>,
}

impl Tls {
    pub(crate) fn load(files: Certificate) -> Result<Self, Error> {
        let texts = files.read()?;
        Ok(Self { current: Mutex::new((files.acceptor(&texts)?, texts)), files })
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        lock(&self.current).0.clone()
    }

    /// After a failure the earlier certificate stays.
    pub(crate) fn reload(&self) -> Result<(), Error> {
        let texts = self.files.read()?;
        if texts != lock(&self.current).1 {
            *lock(&self.current) = (self.files.acceptor(&texts)?, texts);
            tracing::info!("the service has a new certificate");
        }
        Ok(())
    }
}

impl Certificate {
    fn read(&self) -> Result<[String; 2], Error> {
        Ok([
            files::text(&files::read_small(&self.chain)?),
            files::text(&files::read_small(&self.key)?),
        ])
    }

    #[allow(deprecated, reason = "the transport and the web client use ring too")]
    fn acceptor(&self, [chain, key]: &[String; 2]) -> Result<TlsAcceptor, Error> {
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
        // Every client has one of these. P-384 would take more time than all else that a ticket needs.
        let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
        let provider = CryptoProvider { kx_groups, ..ring::default_provider() };
        let builder = ServerConfig::builder_with_provider(Arc::new(provider));
        let builder = builder.with_safe_default_protocol_versions().expect("ring has them all");
        let mut config = builder.with_no_client_auth().with_single_cert(chain, key).map_err(
            |error| match error {
                rustls::Error::InconsistentKeys(_) => {
                    unfit(&self.key, "it is not the certificate's key")
                }
                error => unfit(&self.key, &error.to_string()),
            },
        )?;
        // No client of ours comes back to resume a session.
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config).into())
    }
}

//! Whom HTTPS trusts, and what to say when it does not trust a server.

use std::error::Error;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, kx_group};
use rustls::pki_types::CertificateDer;
use rustls::{CertificateError, ClientConfig, RootCertStore};
use rustls_platform_verifier::Verifier;

use crate::FetchError;

/// Reading the system's certificates takes about 10 ms, and an update makes five clients as it starts. A process that
/// stays must still learn of a new authority.
const REUSED_FOR: Duration = Duration::from_secs(2);

/// The system's certificates, as they were read at one time.
#[derive(Clone)]
struct Loaded {
    at: Instant,
    /// `None` if the system has no certificates.
    verifier: Option<Arc<Verifier>>,
    file_fault: Option<String>,
}

impl Loaded {
    fn recently(provider: &Arc<CryptoProvider>) -> Self {
        static LATEST: Mutex<Option<Loaded>> = Mutex::new(None);
        let mut latest = LATEST.lock().unwrap_or_else(PoisonError::into_inner);
        latest.take_if(|it| it.at.elapsed() > REUSED_FOR);
        latest.get_or_insert_with(|| Self::now(provider.clone())).clone()
    }

    fn now(provider: Arc<CryptoProvider>) -> Self {
        let named = named_by_variable();
        let file_fault = named.as_ref().err().cloned();
        let verifier = match named.unwrap_or_default() {
            roots if roots.is_empty() => Verifier::new(provider),
            roots => Verifier::new_with_extra_roots(roots, provider),
        };
        if let Err(error) = &verifier {
            tracing::warn!(%error, "found no certificates, so no HTTPS server will be trusted");
        }
        Self { at: Instant::now(), verifier: verifier.ok().map(Arc::new), file_fault }
    }
}

/// What was seen while the trusted certificates were loaded.
#[derive(Debug)]
pub(crate) struct Certificates {
    /// What is wrong with the file that `SSL_CERT_FILE` names.
    file_fault: Option<String>,
}

impl Certificates {
    #[allow(deprecated, reason = "the transport uses ring too, and nothing fetched is secret")]
    pub(crate) fn load() -> (ClientConfig, Self) {
        // The first is the one that is offered. P-384 is slow, and costs a round trip at a server that lacks it.
        let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        let provider = Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() });
        let builder = ClientConfig::builder_with_provider(provider.clone());
        let builder = builder.with_safe_default_protocol_versions().expect("ring has them all");
        let Loaded { verifier, file_fault, .. } = Loaded::recently(&provider);
        let verifying = match verifier {
            Some(verifier) => builder.dangerous().with_custom_certificate_verifier(verifier),
            // A system without certificates can still use plain HTTP.
            None => builder.with_root_certificates(RootCertStore::empty()),
        };
        (verifying.with_no_client_auth(), Self { file_fault })
    }

    /// The outer errors only name the step. The innermost says what happened.
    pub(crate) fn explain(&self, outermost: &(dyn Error + 'static)) -> FetchError {
        let causes = std::iter::successors(Some(outermost), |&error| {
            match error.downcast_ref::<std::io::Error>() {
                Some(error) => error.get_ref().map(|inner| inner as _),
                None => error.source(),
            }
        });
        let cause = causes.last().unwrap_or(outermost);
        let Some(rustls::Error::InvalidCertificate(why)) = cause.downcast_ref() else {
            return FetchError::Unreachable(cause.to_string());
        };
        let advice = match (why, &self.file_fault) {
            (CertificateError::UnknownIssuer, Some(fault)) => format!(", and {fault}"),
            (CertificateError::UnknownIssuer, None) => {
                ", so nobody whom this system trusts has signed it".into()
            }
            (CertificateError::Other(other), _) if other.to_string() == "CaUsedAsEndEntity" => {
                ", so the server shows an authority's certificate as its own; it needs one with \
                 CA:FALSE"
                    .into()
            }
            _ => String::new(),
        };
        FetchError::Unreachable(format!("{cause}{advice}"))
    }
}

/// The library reads the file too, but passes over a byte order mark's certificate and every fault,
/// and takes an empty variable for a file.
#[cfg(all(unix, not(target_vendor = "apple")))]
fn named_by_variable() -> Result<Vec<CertificateDer<'static>>, String> {
    use rustls::pki_types::pem::PemObject;

    let path = match std::env::var_os("SSL_CERT_FILE") {
        Some(path) if path.is_empty() => openssl_probe::probe().cert_file,
        path => path.map(std::path::PathBuf::from),
    };
    let Some(path) = path else { return Ok(Vec::new()) };
    let fault = |what| format!("{}, which SSL_CERT_FILE names, {what}", path.display());
    let bytes = std::fs::read(&path).map_err(|error| fault(format!("cannot be read: {error}")))?;
    let text = encoding_rs::UTF_8.decode(&bytes).0;
    let is_usable = |it: &CertificateDer| RootCertStore::empty().add(it.clone()).is_ok();
    let found = CertificateDer::pem_slice_iter(text.as_bytes()).flatten().filter(is_usable);
    Some(Vec::from_iter(found)).filter(|it| !it.is_empty()).ok_or_else(|| {
        fault("holds no certificate in PEM form; `openssl x509 -inform der` converts one".into())
    })
}

/// These systems judge certificates themselves.
#[cfg(not(all(unix, not(target_vendor = "apple"))))]
fn named_by_variable() -> Result<Vec<CertificateDer<'static>>, String> {
    Ok(Vec::new())
}

//! The library ignores a proxy that it cannot speak to, and goes past it. The user may depend on it.

use hyper_util::client::proxy::matcher::Matcher;
use reqwest::Url;

use crate::FetchError;

/// Stands in for such a proxy, to see which requests were meant for it.
const UNUSABLE: &str = "unusable.invalid";

/// Fails if the environment names a proxy for `url` that cannot be used.
pub(crate) fn check(url: &Url) -> Result<(), FetchError> {
    let variable = |name: &str| std::env::var(name).or_else(|_| std::env::var(name.to_lowercase()));
    let proxy = |name: &str| {
        let value = variable(name).unwrap_or_default();
        // The library would let an empty variable hide its twin in lower case.
        if value.is_empty() && std::env::var(name.to_lowercase()).is_ok_and(|it| !it.is_empty()) {
            return UNUSABLE.into();
        }
        Matcher::builder().all(value.clone()).build_strict().map_or(UNUSABLE.into(), |_| value)
    };
    let named = Matcher::builder().all(proxy("ALL_PROXY")).http(proxy("HTTP_PROXY"));
    let named = named.https(proxy("HTTPS_PROXY")).no(variable("NO_PROXY").unwrap_or_default());
    match url.as_str().parse().ok().and_then(|url| named.build_lossy().intercept(&url)) {
        Some(proxy) if proxy.uri().host() == Some(UNUSABLE) => Err(FetchError::UnusableProxy),
        _ => Ok(()),
    }
}

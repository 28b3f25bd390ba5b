//! Which proxy a request goes through. The variables are read as curl reads them.
//!
//! The HTTP library reads them otherwise, and goes past a proxy that it cannot speak to. The user may
//! depend on that proxy, so here it is an error for each request that was meant for it.

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use url::Url;

use crate::FetchError;

/// curl's, for a proxy that is not reached by HTTPS.
const DEFAULT_PORT: u16 = 1080;

#[derive(Debug)]
pub(crate) struct Proxies {
    http: Option<Result<Url, FetchError>>,
    https: Option<Result<Url, FetchError>>,
    /// Intercepts every site but those of `no_proxy`.
    unexcepted: Matcher,
    /// The fixed proxy of Windows or macOS.
    system: Option<Matcher>,
}

impl Proxies {
    pub(crate) fn from_environment() -> Self {
        let variable = |name: &str| std::env::var_os(name).map(|it| it.to_string_lossy().into());
        let system = cfg!(any(windows, target_os = "macos")).then(Matcher::from_system);
        Self { system, ..Self::read(variable) }
    }

    pub(crate) fn none() -> Self {
        Self::read(|_| None)
    }

    /// The name in lower case wins, and an empty variable counts as unset.
    fn read(environment: impl Fn(&str) -> Option<String>) -> Self {
        let variable = |name: &str| {
            // A web server passes its caller's `Proxy` header to a CGI program under this name.
            let is_forged =
                |it: &str| it == "HTTP_PROXY" && environment("REQUEST_METHOD").is_some();
            let mut names =
                [name.into(), name.to_uppercase()].into_iter().filter(|it| !is_forged(it));
            names.find_map(|name| {
                let value = environment(&name)?.trim().to_owned();
                (!value.is_empty()).then_some((name, value))
            })
        };
        let proxy = |name| {
            let (variable, value) = variable(name).or_else(|| variable("all_proxy"))?;
            Some(parse(&value).map_err(|why| FetchError::UnusableProxy { variable, why }))
        };
        let excepted = variable("no_proxy").unwrap_or_default().1.to_lowercase();
        let excepted = excepted.split([',', ' ', '\t']).map(|it| it.trim_end_matches('.'));
        let excepted = Vec::from_iter(excepted.filter(|it| !it.is_empty())).join(",");
        let unexcepted = Matcher::builder().all("http://proxy.invalid").no(excepted).build_lossy();
        Self { http: proxy("http_proxy"), https: proxy("https_proxy"), unexcepted, system: None }
    }

    /// The proxy for this URL, with its login. `None` is the direct way.
    pub(crate) fn intercept(&self, url: &Url) -> Result<Option<Intercept>, FetchError> {
        let Some(proxy) = self.choose(url)? else { return Ok(None) };
        let any_site = hyper::Uri::from_static("http://site.invalid");
        let read = Matcher::builder().all(proxy.as_str()).build_lossy().intercept(&any_site);
        read.map(Some).ok_or(FetchError::Unreachable("the proxy's address is malformed".into()))
    }

    fn choose(&self, url: &Url) -> Result<Option<Url>, FetchError> {
        let host = url.host_str().unwrap_or_default().trim_end_matches('.');
        let Ok(site) = format!("{}://{host}/", url.scheme()).parse() else { return Ok(None) };
        if self.unexcepted.intercept(&site).is_none() {
            return Ok(None);
        }
        let named = if url.scheme() == "https" { &self.https } else { &self.http };
        let system = || self.system.as_ref()?.intercept(&site)?.uri().to_string().parse().ok();
        Ok(named.clone().transpose()?.or_else(system))
    }
}

/// Whether the proxy is sent the request itself, and so needs its login in that. Otherwise it only carries bytes.
pub(crate) fn reads_requests(proxy: &Intercept, url: &Url) -> bool {
    url.scheme() == "http" && matches!(proxy.uri().scheme_str(), Some("http" | "https"))
}

fn parse(value: &str) -> Result<Url, String> {
    let (scheme, rest) = value.split_once("://").unwrap_or(("http", value));
    let scheme = match scheme.to_lowercase() {
        scheme if scheme == "socks" => "socks4".into(),
        scheme => scheme,
    };
    if !["http", "https", "socks4", "socks4a", "socks5", "socks5h"].contains(&&*scheme) {
        return Err("it must begin with http://, https://, socks4://, socks4a://, socks5:// or \
                    socks5h://"
            .into());
    }
    // Under a scheme of the web, the backslash in a login such as `CORP\me` would end the host, and
    // port 80 could not be told from none.
    let malformed = |why| format!("{why}; in a login write '/', '?' and '#' as %2F, %3F and %23");
    let parsed = Url::parse(&format!("proxy://{rest}")).map_err(malformed)?;
    let port = parsed.port().unwrap_or(if scheme == "https" { 443 } else { DEFAULT_PORT });
    let host = parsed.host_str().unwrap_or_default();
    let mut url = Url::parse(&format!("{scheme}://{host}:{port}")).map_err(|it| it.to_string())?;
    url.set_username(parsed.username()).and(url.set_password(parsed.password())).ok();
    Ok(url)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `variables` is lines of `NAME=VALUE`.
    fn way(variables: &str, url: &str) -> String {
        let pairs = || variables.lines().filter_map(|line| line.split_once('='));
        let proxies = Proxies::read(|name| pairs().find(|it| it.0 == name).map(|it| it.1.into()));
        match proxies.choose(&url.parse().unwrap()) {
            Ok(proxy) => {
                proxy.map_or("direct".into(), |it| it.as_str().trim_end_matches('/').into())
            }
            Err(error) => error.to_string(),
        }
    }

    #[test]
    fn variables_are_read_as_curl_reads_them() {
        for (variables, expected) in [
            ("http_proxy=a:1\nHTTP_PROXY=b:1\nall_proxy=c:1", "http://a:1"),
            ("http_proxy=a:1\nHTTP_PROXY=", "http://a:1"),
            ("http_proxy=\nHTTP_PROXY=b:1", "http://b:1"),
            ("http_proxy=\nALL_PROXY=SOCKS5h://c", "socks5h://c:1080"),
            ("all_proxy=socks://c:1/", "socks4://c:1"),
            ("https_proxy=a:1", "direct"),
            ("HTTP_PROXY=b:1\nREQUEST_METHOD=GET", "direct"),
            ("http_proxy=http://a", "http://a:1080"),
            ("http_proxy=http://a:80/", "http://a"),
            ("http_proxy=https://[::1]", "https://[::1]"),
            ("http_proxy=http://CORP\\me:p@s%2Fs@a:1", "http://CORP%5Cme:p%40s%2Fs@a:1"),
        ] {
            assert_eq!(way(variables, "http://cdn.test/a"), expected, "{variables}");
        }
        assert_eq!(way("http_proxy=a:1\nHTTPS_PROXY=b:1", "https://cdn.test"), "http://b:1");
    }

    #[test]
    fn so_are_the_exceptions() {
        for (excepted, url, is_direct) in [
            ("cdn.test", "http://a.cdn.test:81", true),
            ("cdn.test", "http://mycdn.test", false),
            ("a, .CDN.test.", "http://cdn.test.", true),
            ("a b cdn.test", "http://cdn.test", true),
            ("a,", "http://cdn.test", false),
            ("10.0.0.0/8", "http://10.1.2.3", true),
            ("::1", "http://[::1]:81", true),
            ("*", "http://cdn.test", true),
            ("*", "http://10.1.2.3", true),
        ] {
            let way = way(&format!("http_proxy=a:1\nNO_PROXY=\nno_proxy={excepted}"), url);
            assert_eq!(way == "direct", is_direct, "{excepted} {url}");
        }
    }

    #[test]
    fn a_proxy_that_cannot_be_used_is_named_with_the_reason_and_without_its_password() {
        for (value, reason) in [("ftp://a:1", "socks5://"), ("http://me:secret/x@a:1", "%2F")] {
            let said = way(&format!("ALL_PROXY={value}"), "http://cdn.test");
            assert!(said.contains("ALL_PROXY") && said.contains(reason), "{said}");
            assert!(!said.contains("secret"), "{said}");
        }
    }
}

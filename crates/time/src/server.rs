//! A time server's name, as an operator gives it.

use std::fmt;
use std::str::FromStr;

use url::{Host, Url};

/// RFC 8915, section 7.1, and RFC 5905, section 7.2.
const NTS_PORT: u16 = 4460;
const NTP_PORT: u16 = 123;

/// `nts://HOST[:PORT]` or `ntp://HOST[:PORT]`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Server {
    pub(crate) is_authenticated: bool,
    host: Host,
    pub(crate) port: u16,
}

/// Why a text names no time server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("give nts://HOST[:PORT] or, for a server on a network that you trust, ntp://HOST[:PORT]")]
pub struct ServerError;

impl Server {
    /// The name or the address, with no brackets.
    pub(crate) fn host(&self) -> String {
        match &self.host {
            Host::Ipv6(address) => address.to_string(),
            other => other.to_string(),
        }
    }
}

impl FromStr for Server {
    type Err = ServerError;

    fn from_str(text: &str) -> Result<Self, ServerError> {
        let url = Url::parse(text).map_err(|_| ServerError)?;
        let (is_authenticated, usual_port) = match url.scheme() {
            "nts" => (true, NTS_PORT),
            "ntp" => (false, NTP_PORT),
            _ => return Err(ServerError),
        };
        let has_more = !["", "/"].contains(&url.path())
            || !url.username().is_empty()
            || url.password().or(url.query()).or(url.fragment()).is_some();
        let host = url.host_str().and_then(|host| Host::parse(host).ok()).ok_or(ServerError)?;
        let port = url.port().unwrap_or(usual_port);
        (!has_more && port != 0).then_some(Self { is_authenticated, host, port }).ok_or(ServerError)
    }
}

impl fmt::Display for Server {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scheme = if self.is_authenticated { "nts" } else { "ntp" };
        write!(f, "{scheme}://{}:{}", self.host, self.port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_is_a_scheme_a_host_and_perhaps_a_port() {
        for (text, meant) in [
            ("nts://time.example", "nts://time.example:4460"),
            (" NTS://Time.Example:99/\r\n", "nts://time.example:99"),
            ("ntp://192.0.2.1", "ntp://192.0.2.1:123"),
            ("ntp://[2001:db8::1]:5", "ntp://[2001:db8::1]:5"),
        ] {
            assert_eq!(text.parse::<Server>().unwrap().to_string(), meant);
        }
        assert_eq!("ntp://[::1]".parse::<Server>().unwrap().host(), "::1");
        let wrong = ["", "time.example", "time.example:123", "https://a", "ntp://", "ntp://a:0"];
        for text in wrong.into_iter().chain(["ntp://a/b", "ntp://u@a", "nts://a?b", "nts://a,b c"])
        {
            assert_eq!(text.parse::<Server>(), Err(ServerError), "{text}");
        }
    }
}

//! The values that go into a release or a ledger, as people type them. An error says what to give.

use std::net::SocketAddr;
use std::time::SystemTime;

use patchswarm_trust::{Deadline, GameGrant, Origin, UrlError, WebUrl};
use patchswarm_update::Release;

use crate::{OriginMove, parse_key_and_address};

const FORMS: &str =
    "give a time in UTC, such as 2030-06-01T17:00:00Z, or a time from now, such as 2h";

/// A time that is yet to come, or none.
#[derive(Clone, Copy, Debug)]
pub struct Until(pub Option<Deadline>);

/// A time that is yet to come.
pub fn deadline(text: &str) -> Result<Deadline, &'static str> {
    parse_at(SystemTime::now(), text)
}

/// The same, or `none`.
pub fn amended_deadline(text: &str) -> Result<Until, &'static str> {
    (text != "none").then(|| deadline(text)).transpose().map(Until)
}

/// The same, or `never`.
pub fn expiry(text: &str) -> Result<Until, &'static str> {
    (text != "never").then(|| deadline(text)).transpose().map(Until)
}

fn parse_at(now: SystemTime, text: &str) -> Result<Deadline, &'static str> {
    let from_now = || now.checked_add(humantime::parse_duration(text).ok()?);
    let due = humantime::parse_rfc3339(text).ok().or_else(from_now).ok_or(FORMS)?;
    if due <= now {
        return Err("that time has passed");
    }
    let in_ms = |time: SystemTime| {
        let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        u64::try_from(since.as_millis()).map_err(|_| FORMS)
    };
    Ok(Deadline { set_ms: in_ms(now)?, due_ms: in_ms(due)? })
}

/// A time that has come, as a Unix time in milliseconds.
pub fn past(text: &str) -> Result<u64, &'static str> {
    let since_1970 = |it: SystemTime| it.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let now = since_1970(SystemTime::now());
    let dated = humantime::parse_rfc3339_weak(text).ok().map(since_1970);
    match dated.or_else(|| Some(now.saturating_sub(humantime::parse_duration(text).ok()?))) {
        Some(time) if time <= now => Ok(time.as_millis() as u64),
        Some(_) => Err("that time has not come yet"),
        None => {
            Err("give a time in UTC, such as 2030-06-01T17:00:00Z, or one before now, such as 48h")
        }
    }
}

/// The `HOST:PORT` at which players call an origin.
pub fn origin(text: &str) -> Result<String, &'static str> {
    let is_no_host = |it: SocketAddr| it.ip().is_unspecified() || it.ip().is_multicast();
    match text.rsplit_once(':').map(|(_, port)| port.parse::<u16>()) {
        Some(Ok(0)) => Err("nobody can call port 0"),
        _ if text.parse().is_ok_and(is_no_host) => {
            Err("nobody can call that address; give the one at which players reach the origin")
        }
        _ => Ok(text.into()),
    }
}

/// `KEY@ADDR`.
pub fn peer(text: &str) -> Result<Origin, &'static str> {
    let (key, address) = parse_key_and_address(text)?;
    Ok(Origin { key, address: address.to_string() })
}

/// `N=HOST:PORT`.
pub fn origin_move(text: &str) -> Result<OriginMove, &'static str> {
    let parse = || {
        let (index, address) = text.split_once('=')?;
        Some(OriginMove { index: index.parse().ok()?, address: origin(address).ok()? })
    };
    parse().ok_or("give the N of origin-N.key, then =, then HOST:PORT")
}

/// A manifest's URL. One that ends in a slash is the public folder's.
pub fn manifest_url(text: &str) -> Result<String, UrlError> {
    let url = WebUrl::parse(text.trim())?;
    Ok(if url.file_name().is_empty() { url.inside(Release::MANIFEST) } else { url }.to_string())
}

/// The account in a ticket.
pub fn account(text: &str) -> Result<String, &'static str> {
    let fits = text.len() <= GameGrant::ACCOUNT_LEN_MAX;
    fits.then(|| text.into()).ok_or("an account has at most 32 bytes; give its number, or a hash")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_is_a_future_time_whose_zone_is_beyond_doubt() {
        let now = humantime::parse_rfc3339("2030-06-01T15:00:00Z").unwrap();
        let span_ms = |text| parse_at(now, text).map(|it| it.due_ms - it.set_ms);
        assert_eq!(span_ms("2h"), Ok(7_200_000));
        assert_eq!(span_ms("2030-06-01T17:00:00Z"), Ok(7_200_000));
        assert_eq!(span_ms("2030-06-01T14:00:00Z"), Err("that time has passed"));
        for unclear in
            ["2030-06-01T17:00:00", "2030-06-01T17:00:00+02:00", "17:00", "2", "999999999y"]
        {
            assert_eq!(span_ms(unclear), Err(FORMS), "{unclear}");
        }
    }
}

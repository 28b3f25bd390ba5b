//! When to ask again: after a pause that grows, and never before the server has said that we may.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use hyper::StatusCode;
use hyper::header::{DATE, HeaderMap, RETRY_AFTER};
use rand::{Rng, RngExt};
use tokio::time::Instant;
use url::Url;

use crate::FetchError;

/// A mirror may be a player's only source, so it is asked again after this long whatever it says.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(300);

/// Pauses grow no further.
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// Pauses that double. Each is cut by up to a half, so that players who failed together do not
/// come back together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Backoff(pub(crate) Duration);

impl Backoff {
    pub(crate) fn next(&mut self, rng: &mut impl Rng) -> Duration {
        let pause = self.0.mul_f64(1.0 - rng.random_range(0.0..0.5));
        self.0 = PAUSE_MAX.min(self.0 * 2);
        pause
    }

    /// The same, or else as long as the server has asked for.
    pub(crate) fn after(&mut self, error: &FetchError) -> Duration {
        let pause = self.next(&mut rand::rng());
        if let FetchError::Busy { wait, .. } = error { pause.max(*wait) } else { pause }
    }
}

/// The sites that have sent `Retry-After`, each with its status and the time at which that ends.
#[derive(Debug, Default)]
pub(crate) struct BusySites(Mutex<HashMap<String, (StatusCode, Instant)>>);

impl BusySites {
    /// Fails while the site of this URL wants to be left alone.
    pub(crate) fn check(&self, url: &Url) -> Result<(), FetchError> {
        let (mut sites, now) = (self.sites(), Instant::now());
        sites.retain(|_, (_, until)| *until > now);
        match sites.get(&site_of(url)) {
            Some(&(status, until)) => Err(FetchError::Busy { status, wait: until - now }),
            None => Ok(()),
        }
    }

    /// The error for an answer that brings no file.
    pub(crate) fn note(&self, url: &Url, status: StatusCode, headers: &HeaderMap) -> FetchError {
        let plain = FetchError::Status(status);
        let Some(asked) = retry_after(headers).filter(|_| plain.may_pass()) else { return plain };
        // Everybody has been given the same time.
        let wait = asked.min(RETRY_AFTER_MAX).mul_f64(rand::random_range(1.0..1.2));
        let until = Instant::now() + wait;
        let mut sites = self.sites();
        let noted = sites.entry(site_of(url)).or_insert((status, until));
        noted.1 = noted.1.max(until);
        FetchError::Busy { status, wait }
    }

    fn sites(&self) -> MutexGuard<'_, HashMap<String, (StatusCode, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn site_of(url: &Url) -> String {
    url.origin().ascii_serialization()
}

/// A date is compared with the server's own clock, since a wrong one here is a reason to use a mirror.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let text = |name| headers.get(name)?.to_str().ok().map(str::trim);
    let date = |name| httpdate::parse_http_date(text(name)?).ok();
    match text(RETRY_AFTER)?.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => {
            date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_after(retry_after: &str) -> Option<u64> {
        let (sites, url) = (BusySites::default(), Url::parse("http://cdn/a").unwrap());
        let headers = [(RETRY_AFTER, retry_after), (DATE, "Sun, 06 Nov 1994 08:49:00 GMT")];
        let headers = HeaderMap::from_iter(headers.map(|(name, it)| (name, it.parse().unwrap())));
        sites.note(&url, StatusCode::TOO_MANY_REQUESTS, &headers);
        assert!(sites.check(&Url::parse("http://other/a").unwrap()).is_ok());
        match sites.check(&url.join("b").unwrap()) {
            Err(FetchError::Busy { wait, .. }) => Some(wait.as_secs_f64().ceil() as u64),
            _ => None,
        }
    }

    #[test]
    fn retry_after_binds_the_whole_site_in_seconds_or_by_its_own_clock_up_to_a_limit() {
        assert!((59..=72).contains(&wait_after("60").unwrap()));
        assert!((49..=60).contains(&wait_after("Sun, 06 Nov 1994 08:49:50 GMT").unwrap()));
        assert!(wait_after("18446744073709551615").unwrap() <= 360);
        assert_eq!(["soon", "-1", "Sun, 06 Nov 1994 08:48:00 GMT"].map(wait_after), [None; 3]);
    }

    #[test]
    fn pauses_double_up_to_a_limit_and_differ_between_players() {
        let pauses = || {
            let mut backoff = Backoff(Duration::from_secs(1));
            [1, 2, 4, 8, 16, 30, 30].map(|most| {
                let pause = backoff.next(&mut rand::rng());
                assert!((most as f64 / 2.0..=most as f64).contains(&pause.as_secs_f64()));
                pause
            })
        };
        assert_ne!(pauses(), pauses());
    }
}

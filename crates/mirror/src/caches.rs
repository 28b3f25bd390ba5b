//! Whether an answer is a cache's copy.
//!
//! A cache need not tell of itself, and may repeat a `no-cache` that it ignores. So an answer is known
//! to be its server's only if no cache can have seen the request before, at each of its redirects too.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use hyper::header::{AGE, CACHE_CONTROL, DATE, HeaderMap, HeaderValue};
use url::Url;

/// An answer that has just passed through several caches may have an `Age` of this much.
const AGE_MAX: Duration = Duration::from_secs(5);

/// What caches on the way may do.
#[derive(Clone)]
pub(crate) enum Caches {
    MayAnswer,
    /// They are told to ask the server.
    MustAsk,
    /// They have never seen the URL, since this random number is added to its query. With the URL and
    /// the tag of the copy that we hold, the answer is 304 if that is current.
    Bypassed(u64, Option<(Url, HeaderValue)>),
}

/// Whether a cache can have seen a request's URL before.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Novelty {
    /// Everybody asks by this URL.
    Common,
    /// A fresh redirect has just given it, with a query to which nothing may be added.
    JustSigned,
    /// It has our random number.
    Unique,
}

/// The reason to take an answer for a cache's copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Doubt {
    #[default]
    None,
    /// Nothing shows that it is not.
    Unproven,
    /// A cache says so.
    Admitted,
}

/// The gravest doubt about any answer that has gone into one file. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Doubts(Arc<Mutex<Doubt>>);

impl Doubts {
    pub(crate) fn note(&self, headers: &HeaderMap, novelty: Novelty) {
        // A cache must add a date (RFC 9110, section 6.6.1).
        let may_have_passed_one = headers.contains_key(DATE) || headers.contains_key(AGE);
        let doubt = match novelty {
            _ if is_aged(headers) || is_a_hit(headers) => Doubt::Admitted,
            Novelty::Unique => Doubt::None,
            Novelty::JustSigned if forbids_caching(headers) => Doubt::None,
            _ if may_have_passed_one => Doubt::Unproven,
            _ => Doubt::None,
        };
        let mut gravest = self.lock();
        *gravest = doubt.max(*gravest);
    }

    pub(crate) fn gravest(&self) -> Doubt {
        *self.lock()
    }

    fn lock(&self) -> MutexGuard<'_, Doubt> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Each cache on the way may add an `Age` (RFC 9111, section 5.1). One that cannot be read counts as old.
fn is_aged(headers: &HeaderMap) -> bool {
    let is_young =
        |age: &str| age.trim().parse().is_ok_and(|age| Duration::from_secs(age) <= AGE_MAX);
    !headers.get_all(AGE).iter().all(|it| it.to_str().is_ok_and(|it| it.split(',').all(is_young)))
}

/// As in `Cache-Status`, `X-Cache` and their like. An `Age` beside it may be that of an inner cache.
fn is_a_hit(headers: &HeaderMap) -> bool {
    let mut said = headers.iter().filter(|(name, _)| name.as_str().contains("cache"));
    said.any(|(_, value)| has_any(value, &["hit", "stale", "updating"]))
}

fn forbids_caching(headers: &HeaderMap) -> bool {
    let mut said = headers.get_all(CACHE_CONTROL).iter();
    said.any(|value| has_any(value, &["no-cache", "no-store", "private"]))
}

fn has_any(value: &HeaderValue, wanted: &[&str]) -> bool {
    let mut words = value.as_bytes().split(|it| b" ,;_".contains(it));
    words.any(|word| wanted.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes())))
}

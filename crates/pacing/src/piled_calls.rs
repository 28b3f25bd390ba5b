//! Calls that have piled up in the socket while the process stood still.
//!
//! Their callers have long given up, and cookies for them all would fill a slow uplink just when it must
//! open its links again. Nothing dates a call, but such a pile comes all at once and after a silence.
//! Only that moment is limited, so whoever forges an address cannot keep its owner out.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::time::Duration;

use crate::Reading;

/// A live caller repeats its call sooner than this.
const SILENCE: Duration = Duration::from_secs(1);

/// Time enough to read a full socket, and how often one address is answered meanwhile.
const READING: Duration = Duration::from_millis(100);
const ANSWERED_MAX: u8 = 8;

/// Addresses share so many counts, since one that is not proved must cost no memory.
const COUNTS: usize = 256;

/// Counts each address's calls just after a silence.
pub struct PiledCalls<T> {
    counts: [u8; COUNTS],
    counted_until: T,
    last_at: T,
}

impl<T: Reading> PiledCalls<T> {
    /// None has come yet.
    pub fn new(now: T) -> Self {
        Self { counts: [0; COUNTS], counted_until: now, last_at: now }
    }

    /// Says whether a call from this address is worth a cookie.
    pub fn take(&mut self, from: SocketAddr, now: T) -> bool {
        if now >= std::mem::replace(&mut self.last_at, now) + SILENCE {
            (self.counts, self.counted_until) = ([0; COUNTS], now + READING);
        }
        if now >= self.counted_until {
            return true;
        }
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(from);
        let count = &mut self.counts[hash as usize % COUNTS];
        *count = count.saturating_add(1);
        *count <= ANSWERED_MAX
    }
}

impl<T: Reading + Default> Default for PiledCalls<T> {
    fn default() -> Self {
        Self::new(T::default())
    }
}

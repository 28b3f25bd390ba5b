//! Hashing the whole file.

use std::sync::{Mutex, PoisonError};
use std::{io, thread};

use patchswarm_protocol::store::Scratch;

use super::Patch;
use crate::files::FileContext;
use crate::workers::{self, join};
use crate::{Error, platform};

/// With two threads, one reads while the other hashes. More help only with a fast disk or the cache.
const THREADS_MIN: usize = 2;
const THREADS_MAX: usize = 16;

/// Steps of `nice` for a hash that nobody waits for.
const LEISURE: i32 = 10;

/// Asked before each generation.
pub(crate) type GiveUp<'a> = &'a (dyn Fn() -> bool + Sync);

impl Patch {
    /// The generations that do not match, found on several threads while `meanwhile` runs.
    /// `None` if it gave up.
    pub(super) fn scan(
        &self,
        give_up: GiveUp,
        meanwhile: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Option<Vec<u32>>, Error> {
        self.scan_among(&self.wanted_generations(), give_up, meanwhile)
    }

    pub(super) fn scan_among(
        &self,
        wanted: &[u32],
        give_up: GiveUp,
        meanwhile: impl FnOnce() -> Result<(), Error>,
    ) -> Result<Option<Vec<u32>>, Error> {
        let threads = workers::cores().clamp(THREADS_MIN, THREADS_MAX);
        let unread = Mutex::new(wanted.iter().copied());
        // The disk is asked for whole generations, in order. Left to the threads' reads, it would seek among them.
        let next = || {
            let mut unread = unread.lock().unwrap_or_else(PoisonError::into_inner);
            unread.next().inspect(|&generation| _ = self.store.fetch(generation))
        };
        let hash = || -> io::Result<Option<Vec<u32>>> {
            let (mut scratch, mut damaged) = (Scratch::default(), Vec::new());
            while !give_up() {
                let Some(generation) = next() else {
                    return Ok(Some(damaged));
                };
                if !self.store.is_intact(generation, &mut scratch)? {
                    damaged.push(generation);
                }
            }
            Ok(None)
        };
        let shares: Option<Vec<Vec<u32>>> = thread::scope(|scope| {
            let spawn = |_| thread::Builder::new().name("hash".into()).spawn_scoped(scope, hash);
            let hashers: io::Result<Vec<_>> = (0..threads).map(spawn).collect();
            let hashers = hashers.map_err(Error::System)?;
            meanwhile()?;
            hashers.into_iter().map(join).collect::<io::Result<_>>().to("read", self.file.name())
        })?;
        Ok(shares.map(|shares| {
            let mut damaged = shares.concat();
            damaged.sort_unstable();
            damaged
        }))
    }

    /// The first generations that do not match, up to `most`, found without getting in the way of serving.
    /// `None` if it gave up.
    pub(super) fn scan_at_leisure(
        &self,
        give_up: GiveUp,
        most: usize,
    ) -> Result<Option<Vec<u32>>, Error> {
        let hash = || -> io::Result<Option<Vec<u32>>> {
            platform::lower_thread_priority(LEISURE);
            let (mut scratch, mut damaged) = (Scratch::default(), Vec::new());
            for generation in 0..self.layout.generations() {
                if give_up() {
                    return Ok(None);
                }
                if !self.store.is_intact(generation, &mut scratch)? {
                    damaged.push(generation);
                }
                if damaged.len() >= most {
                    break;
                }
            }
            Ok(Some(damaged))
        };
        // A thread of its own, since the lower priority is for good.
        thread::scope(|scope| {
            let hasher = thread::Builder::new().name("hash".into()).spawn_scoped(scope, hash);
            join(hasher.map_err(Error::System)?).to("read", self.file.name())
        })
    }
}

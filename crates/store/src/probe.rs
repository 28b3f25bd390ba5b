//! The tests that `init` makes of a store, on a scratch file in it.

use std::sync::Barrier;

use crate::{Error, Store, Version};

/// A store that checks the condition and then writes, with no lock between, passes every test but a race.
const RACERS: usize = 8;
const ROUNDS: usize = 4;

/// A scratch file, which is deleted when this is dropped.
struct Probe<'a> {
    store: &'a Store,
    name: String,
}

impl Store {
    /// Fails unless a swap is refused whenever it should be, also among racing writers.
    pub fn check_swap(&self) -> Result<(), Error> {
        let fault = |fault| Err(Error::NoSwap { store: self.address.to_string(), fault });
        let probe = Probe::new(self);
        probe.swap(None, "first")?;
        if probe.swap(None, "second")? {
            return fault("it let a file be created twice");
        }
        let first = probe.version()?;
        probe.swap(first.as_ref(), "third")?;
        if probe.version()? == first {
            return fault("it refused a write whose condition held, or did not show it at once");
        } else if probe.swap(first.as_ref(), "fourth")? {
            return fault("it let a file be replaced that had changed since it was read");
        }
        for round in 0..ROUNDS {
            if Probe::new(self).race(None, round)? > 1
                || probe.race(probe.version()?.as_ref(), round)? > 1
            {
                return fault("it let two racing writers both win");
            }
        }
        Ok(())
    }

    /// Fails unless `url` shows each overwrite at once. `fetch` reads a file there by its name, as a player would.
    pub fn check_direct(
        &self,
        url: &str,
        fetch: &dyn Fn(&str) -> Result<Vec<u8>, String>,
    ) -> Result<(), Error> {
        let fault =
            |fault| Error::NotDirect { url: patchswarm_runtime::without_password(url), fault };
        let probe = Probe::new(self);
        for round in 0..ROUNDS {
            let text = format!("round {round}");
            probe.swap(probe.version()?.as_ref(), &text)?;
            // Some caches keep a file only once it has been asked for twice.
            for _ in 0..2 {
                let shown = fetch(&probe.name).map_err(|reason| {
                    fault(format!("a file that was just written cannot be read there ({reason})"))
                })?;
                if shown != text.as_bytes() {
                    return Err(fault("it did not show a file's new content at once".into()));
                }
            }
        }
        Ok(())
    }
}

impl<'a> Probe<'a> {
    /// The name resembles the ledger's, since caches have rules by name.
    fn new(store: &'a Store) -> Self {
        Self { store, name: format!("{}-probe-{:016x}", Store::LEDGER, rand::random::<u64>()) }
    }

    fn version(&self) -> Result<Option<Version>, Error> {
        Ok(self.store.read_versioned(&self.name)?.map(|it| it.version))
    }

    fn swap(&self, expected: Option<&Version>, text: &str) -> Result<bool, Error> {
        Ok(self.store.swap(&self.name, expected, text.as_bytes())?.is_some())
    }

    /// Counts the winners.
    fn race(&self, expected: Option<&Version>, round: usize) -> Result<usize, Error> {
        let start = &Barrier::new(RACERS);
        std::thread::scope(|scope| {
            let racers = Vec::from_iter((0..RACERS).map(|racer| {
                scope.spawn(move || {
                    start.wait();
                    self.swap(expected, &format!("round {round}, racer {racer}"))
                })
            }));
            racers
                .into_iter()
                .map(|it| it.join().expect("a swap does not panic").map(usize::from))
                .sum()
        })
    }
}

impl Drop for Probe<'_> {
    fn drop(&mut self) {
        match self.store.delete(&self.name) {
            Err(error @ (Error::Denied { .. } | Error::Refused { .. })) => {
                tracing::info!(%error, "the scratch file {} is left in the store", self.name);
            }
            // Any other fault is the one that the test itself reports.
            _ => {}
        }
    }
}

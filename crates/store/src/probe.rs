//! The tests that `init` makes of a store, on a scratch file in it.

use std::sync::Barrier;
use std::time::Duration;

use patchswarm_trust::WebUrl;

use crate::{Error, Store, Version};

/// A store that checks the condition and then writes, with no lock between, passes every test but a race.
const RACERS: usize = 8;
const ROUNDS: usize = 4;

const GET_MAX: Duration = Duration::from_secs(20);

/// A blocking web client.
pub(crate) struct Web {
    client: reqwest::Client,
    runtime: tokio::runtime::Runtime,
}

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

    /// Fails unless `url` shows each overwrite at once, to plain requests that make no effort to get past a cache.
    pub fn check_direct(&self, url: &str) -> Result<(), Error> {
        let fault =
            |fault| Error::NotDirect { url: patchswarm_runtime::without_password(url), fault };
        let folder = WebUrl::parse(url).map_err(|reason| fault(reason.to_string()))?;
        let web = Web::new(url).map_err(fault)?;
        let probe = Probe::new(self);
        for round in 0..ROUNDS {
            let text = format!("round {round}");
            probe.swap(probe.version()?.as_ref(), &text)?;
            // Some caches keep a file only once it has been asked for twice.
            for _ in 0..2 {
                let shown = web.get(folder.inside(&probe.name)).map_err(|reason| {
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
        Ok(self.store.swap(&self.name, expected, text.to_owned())?.is_some())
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
        if let Err(error) = self.store.delete(&self.name) {
            tracing::info!(%error, "the scratch file {} may be left in the store", self.name);
        }
    }
}

impl Web {
    pub(crate) fn new(url: &str) -> Result<Self, String> {
        crate::bucket::install_tls();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let mut client = reqwest::Client::builder().timeout(GET_MAX);
        if url.starts_with("http://") {
            // A system with no certificates can still reach a plain address.
            client = client.tls_certs_only([]);
        }
        let client = client.build().map_err(|it| it.to_string())?;
        Ok(Self { client, runtime: runtime.map_err(|it| it.to_string())? })
    }

    /// The start of the body, which is all of a scratch file.
    pub(crate) fn get(&self, url: WebUrl) -> Result<Vec<u8>, String> {
        let body = self.runtime.block_on(async {
            let mut reply =
                self.client.get(url::Url::from(url)).send().await?.error_for_status()?;
            let mut body = Vec::new();
            while let Some(chunk) = reply.chunk().await?.filter(|_| body.len() < 1024) {
                body.extend(chunk);
            }
            Ok(body)
        });
        body.map_err(|error: reqwest::Error| {
            let error = error.without_url();
            let causes =
                std::iter::successors(std::error::Error::source(&error), |&it| it.source());
            causes.last().map_or_else(|| error.to_string(), ToString::to_string)
        })
    }
}

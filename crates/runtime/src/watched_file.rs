//! A small file, on a disk or on the web, that a server reads again and again.

use std::path::{Path, PathBuf};
use std::time::Duration;

use patchswarm_mirror::{Client, FetchError, Miss, SmallFile, Throttle, Wanted};
use tokio::runtime::{Builder, Runtime};

use crate::files::{self, FileContext, SMALL_FILE_MAX};
use crate::paths::as_url;
use crate::web::failure_at;
use crate::{Controls, Error};

/// The caller tries again within seconds anyway. The second try is for a connection that the server has closed.
const OURS: Wanted = Wanted {
    len_max: SMALL_FILE_MAX as usize,
    begins_right: |bytes| bytes.starts_with(LABEL) || LABEL.starts_with(bytes) && !bytes.is_empty(),
    is_whole: |_| true,
    is_last: |_| false,
    tries: 2,
    within: Duration::from_secs(10),
};

/// How each of our signed files begins.
const LABEL: &[u8] = b"patchswarm ";

/// Keeps its connection between reads, and fetches a large file only when it has changed.
#[derive(Debug)]
pub struct WatchedFile {
    location: PathBuf,
    web: Option<Web>,
}

/// What one read of a [`WatchedFile`] has found.
#[derive(Debug, PartialEq, Eq)]
pub struct Sighting {
    /// The file, unchecked.
    pub bytes: Vec<u8>,
    /// Where a redirect led.
    pub found_at: Option<PathBuf>,
    /// A cache has said that this is its own copy, and could not be bypassed.
    pub is_cached: bool,
}

#[derive(Debug)]
struct Web {
    /// Only a drop takes it.
    runtime: Option<Runtime>,
    client: Client,
    last: Option<SmallFile>,
}

impl WatchedFile {
    /// For a path, or an `http://` or `https://` URL.
    pub fn new(location: &Path) -> Self {
        Self { location: location.into(), web: None }
    }

    /// The file as it is now, past any cache. Blocks, until `controls` are stopped; not for asynchronous code.
    pub fn read(&mut self, controls: &Controls) -> Result<Sighting, Error> {
        let Some(url) = as_url(&self.location) else {
            return read_plain(&self.location).map(|bytes| Sighting {
                bytes,
                found_at: None,
                is_cached: false,
            });
        };
        let web = match &mut self.web {
            Some(web) => web,
            none => none.insert(Web::new(url)?),
        };
        let file = web.fetch(url, controls)?;
        let found_at = file.moved_to.as_ref().map(PathBuf::from);
        Ok(Sighting { bytes: file.bytes.clone(), found_at, is_cached: file.is_cached })
    }

    /// Whether an error of [`read`](Self::read) shows that there is no such file. Buckets refuse a request for
    /// a file that they lack, and some sites send a page.
    pub fn is_absence(error: &Error) -> bool {
        match error {
            Error::File { reason, .. } => reason.kind() == std::io::ErrorKind::NotFound,
            Error::Fetch { reason: FetchError::CachedAbsence(_), .. } => false,
            Error::Fetch { reason: FetchError::Page, .. } => true,
            Error::Fetch { reason, .. } => matches!(reason.miss(), Miss::Absent | Miss::Refused),
            _ => false,
        }
    }
}

/// A pipe would never answer.
fn read_plain(path: &Path) -> Result<Vec<u8>, Error> {
    match path.metadata().to("read", path)?.is_file() {
        true => files::read_small(path),
        false => Err(std::io::Error::other("it is not a plain file")).to("read", path),
    }
}

impl Web {
    fn new(url: &str) -> Result<Self, Error> {
        let runtime = patchswarm_net::build_runtime(&mut Builder::new_current_thread());
        let runtime = Some(runtime.map_err(Error::System)?);
        Ok(Self { runtime, client: Client::new().map_err(failure_at(url))?, last: None })
    }

    fn fetch(&mut self, url: &str, controls: &Controls) -> Result<&SmallFile, Error> {
        let (client, last) = (&self.client, self.last.take());
        let fetch = async {
            match last {
                Some(last) if client.is_unchanged(url, &last).await => Ok(last),
                _ => client.get_fresh(url, &OURS, &Throttle::default()).await,
            }
        };
        let mut wishes = controls.watch();
        let fetched = self.runtime.as_ref().expect("only a drop takes it").block_on(async {
            tokio::select! {
                _ = wishes.wait_for(|it| it.stop) => Err(Error::Stopped),
                fetched = fetch => fetched.map_err(failure_at(url)),
            }
        });
        Ok(self.last.insert(fetched?))
    }
}

impl Drop for Web {
    /// A name that is still being looked up is of no more use.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

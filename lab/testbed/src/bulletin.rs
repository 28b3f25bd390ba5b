//! What the studio has published, for a fleet's other machines.
//!
//! A pushed release does not follow from the seed alone, and every machine's checker and attackers need its manifest
//! and its objects. So the studio's machine sends each caller all that it has posted, and then each new post.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddrV4, TcpListener, TcpStream};
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

/// The pause between two calls to a machine that is still setting up.
const RETRY_EVERY: Duration = Duration::from_millis(100);

/// Each is a line of JSON.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Post {
    /// A file of the run's folder. Its bytes follow the line.
    File { path: PathBuf, len: u64 },
    /// All has been posted that a launch needs before its release.
    Ready,
    /// The store got its next ledger, so long after the release.
    Ledger { after_us: u64 },
}

/// Clones share their posts.
#[derive(Clone)]
pub(crate) struct Bulletin {
    root: PathBuf,
    shared: Arc<(Mutex<Posts>, Condvar)>,
}

#[derive(Default)]
struct Posts {
    /// On the studio's machine, each with the file that follows it.
    lines: Vec<(String, Option<PathBuf>)>,
    /// On another, what it has been told.
    ledgers_after_us: Vec<u64>,
}

impl Bulletin {
    /// For the run in that folder.
    pub(crate) fn new(root: &Path) -> Self {
        Self { root: root.into(), shared: Arc::default() }
    }

    /// Posts a file of the run's folder, which must not change afterwards.
    pub(crate) fn post_file(&self, file: &Path) -> Result<()> {
        let (path, len) = (file.strip_prefix(&self.root)?.into(), fs::metadata(file)?.len());
        self.post(&Post::File { path, len }, Some(file.into()));
        Ok(())
    }

    pub(crate) fn post_ledger(&self, after_us: u64) {
        self.post(&Post::Ledger { after_us }, None);
    }

    /// Lets the other machines go on with their set-up.
    pub(crate) fn serve(&self, address: SocketAddrV4) -> Result<()> {
        self.post(&Post::Ready, None);
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let bulletin = self.clone();
        thread::spawn(move || {
            for reader in listener.incoming().flatten() {
                let bulletin = bulletin.clone();
                thread::spawn(move || bulletin.send_all(reader));
            }
        });
        Ok(())
    }

    /// Returns once this folder has the first release, and goes on copying. The launch begins at `start`.
    pub(crate) fn follow(&self, studio: SocketAddrV4, start: Duration) -> Result<()> {
        let mut posts = BufReader::new(loop {
            match TcpStream::connect(studio) {
                Ok(stream) => break stream,
                Err(error) if SystemTime::UNIX_EPOCH.elapsed()? >= start => {
                    bail!("the studio's machine {studio} did not answer before the start: {error}")
                }
                Err(_) => thread::sleep(RETRY_EVERY),
            }
        });
        while !matches!(self.take(&mut posts).context("cannot copy the release")?, Post::Ready) {}
        let bulletin = self.clone();
        // It ends with the studio's share. The merge refuses a share that has missed a ledger.
        thread::spawn(move || while bulletin.take(&mut posts).is_ok() {});
        Ok(())
    }

    /// How long after the release the store got this later ledger, if we have been told.
    pub(crate) fn ledger_after_us(&self, place: usize) -> Option<u64> {
        self.posts().ledgers_after_us.get(place).copied()
    }

    fn post(&self, post: &Post, file: Option<PathBuf>) {
        let line = serde_json::to_string(post).expect("the lab's paths are text") + "\n";
        self.posts().lines.push((line, file));
        self.shared.1.notify_all();
    }

    fn send_all(&self, mut reader: TcpStream) -> io::Result<()> {
        reader.set_nodelay(true)?;
        (0..).try_for_each(|place| {
            let posts = self.shared.1.wait_while(self.posts(), |it| it.lines.len() <= place);
            let (line, file) = posts.unwrap_or_else(PoisonError::into_inner).lines[place].clone();
            reader.write_all(line.as_bytes())?;
            file.map_or(Ok(()), |it| io::copy(&mut fs::File::open(it)?, &mut reader).map(drop))
        })
    }

    fn take(&self, posts: &mut impl BufRead) -> Result<Post> {
        let mut line = String::new();
        posts.read_line(&mut line)?;
        let post = serde_json::from_str(&line)?;
        match &post {
            Post::File { path, len } => {
                let is_inside = path.components().all(|it| matches!(it, Component::Normal(_)));
                ensure!(is_inside, "{} is not in the run's folder", path.display());
                let (path, mut draft) =
                    (self.root.join(path), tempfile::NamedTempFile::new_in(&self.root)?);
                ensure!(io::copy(&mut posts.take(*len), &mut draft)? == *len, "it was cut short");
                fs::create_dir_all(path.parent().unwrap_or(&self.root))?;
                draft.persist(path)?;
            }
            Post::Ledger { after_us } => self.posts().ledgers_after_us.push(*after_us),
            Post::Ready => {}
        }
        Ok(post)
    }

    fn posts(&self) -> MutexGuard<'_, Posts> {
        self.shared.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

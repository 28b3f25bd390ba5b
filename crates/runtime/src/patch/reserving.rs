//! Takes a file's space while its download begins, on a file system that is slow to give it.
//!
//! A disk only notes which blocks are taken. A tmpfs must find every page, which takes about half
//! as long as the fastest download, and it lets nobody write meanwhile.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use crate::platform;

/// A write waits for one piece, so about half a millisecond.
const PIECE_LEN: u64 = 1 << 20;

/// After each piece, the file is left to the download for this many times as long.
const PAUSE: u32 = 3;

/// Dropping this ends the work, and waits for that.
pub(super) struct Reserving(Option<(Sender<()>, JoinHandle<()>)>);

impl Reserving {
    /// The caller has seen that there is room. If another program takes it first, a write says so.
    pub(super) fn start(file: Arc<File>, len: u64) -> io::Result<Self> {
        if file.metadata()?.len() < len {
            file.set_len(len)?;
        }
        let (stop, stopped) = mpsc::channel();
        let reserve = move || {
            for offset in (0..len).step_by(PIECE_LEN as usize) {
                let began = Instant::now();
                if platform::allocate_range(&file, offset, PIECE_LEN.min(len - offset)).is_err()
                    || stopped.recv_timeout(began.elapsed() * PAUSE)
                        != Err(RecvTimeoutError::Timeout)
                {
                    break;
                }
            }
        };
        Ok(Self(Some((stop, thread::Builder::new().name("reserve".into()).spawn(reserve)?))))
    }
}

impl Drop for Reserving {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn all_the_space_is_taken_and_what_is_written_meanwhile_stays() {
        let (file, len) = (Arc::new(tempfile::tempfile().unwrap()), 3 * PIECE_LEN + 5);
        let (_goes_on, thread) = Reserving::start(file.clone(), len).unwrap().0.take().unwrap();
        file.write_all_at(b"block", len - 5).unwrap();
        thread.join().unwrap();
        let mut end = [0; 5];
        file.read_exact_at(&mut end, len - 5).unwrap();
        assert_eq!((&end, file.metadata().unwrap().len()), (b"block", len));
        assert!(fs4::FileExt::allocated_size(&*file).unwrap() >= len);
    }
}

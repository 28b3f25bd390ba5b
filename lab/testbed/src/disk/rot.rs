//! Flips bytes of a stored patch.
//!
//! Real rot moves no modification time, which is how a restarted player tells it from an edit. But
//! nothing else could reveal rot just after a download's last hash. So in a file that was opened as a
//! download the time is left to move, and is put back only when the peer can no longer be looking.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::SystemTime;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{SeekFrom, seek};

use super::unless_missing;

/// Enough to hit several generations, both whole and half-received, and few
/// enough that most of the file stays good.
const ROTTEN_BYTES: usize = 8;

/// The file that one rot strikes, whatever becomes of its name.
pub(crate) struct Target {
    file: File,
    output: PathBuf,
    /// Whether it was opened under the output's name.
    pub(crate) was_output: bool,
    /// Its modification time before the rot, and after.
    times: OnceLock<(SystemTime, SystemTime)>,
}

impl Target {
    pub(super) fn open(path: &Path, output: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        Ok(Self { file, output: output.into(), was_output: path == output, times: OnceLock::new() })
    }

    /// Returns `None` if nothing is stored yet, and otherwise whether the file is now the output.
    pub(crate) fn rot(&self, seed: u64) -> io::Result<Option<bool>> {
        let file = &self.file;
        let written = written_ranges(file)?;
        let total: u64 = written.iter().map(|range| range.end - range.start).sum();
        if total == 0 {
            return Ok(None);
        }
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut before = None;
        for _ in 0..ROTTEN_BYTES {
            let nth = rng.random_range(0..total) as usize;
            let offset = written.iter().cloned().flatten().nth(nth).expect("nth is below total");
            let mut byte = [0];
            if file.read_at(&mut byte, offset)? == 1 {
                // As late as can be, since a save sets the time.
                before.get_or_insert(file.metadata()?.modified()?);
                file.write_all_at(&[byte[0] ^ rng.random_range(1..=u8::MAX)], offset)?;
            }
        }
        let after = file.metadata()?.modified()?;
        self.times.get_or_init(|| (before.unwrap_or(after), after));
        if self.was_output {
            self.put_time_back()?;
        }
        // Asked afterwards, since the peer may have saved this very file meanwhile.
        self.is_output().map(Some)
    }

    /// Does nothing to a download, or to a file that the peer has touched since the rot.
    pub(crate) fn put_time_back(&self) -> io::Result<()> {
        let Some(&(before, after)) = self.times.get() else { return Ok(()) };
        if self.is_output()? && self.file.metadata()?.modified()? == after {
            self.file.set_modified(before)?;
        }
        Ok(())
    }

    fn is_output(&self) -> io::Result<bool> {
        let output = unless_missing(fs::metadata(&self.output))?;
        Ok(output.map(|output| output.ino()) == Some(self.file.metadata()?.ino()))
    }
}

/// A download starts as one big hole, where rot would hit nothing.
fn written_ranges(file: &File) -> io::Result<Vec<std::ops::Range<u64>>> {
    let (mut ranges, mut end) = (Vec::new(), 0);
    loop {
        let start = match seek(file, SeekFrom::Data(end)) {
            Err(rustix::io::Errno::NXIO) => return Ok(ranges),
            start => start?,
        };
        end = seek(file, SeekFrom::Hole(start))?;
        ranges.push(start..end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG_AGO: SystemTime = SystemTime::UNIX_EPOCH;

    fn hashed_download(home: &Path) -> (PathBuf, PathBuf) {
        let (partial, output) = (home.join("partial"), home.join("output"));
        fs::write(&partial, [7; 1 << 16]).unwrap();
        File::open(&partial).unwrap().set_modified(LONG_AGO).unwrap();
        (partial, output)
    }

    fn shows(path: &Path) -> bool {
        fs::metadata(path).unwrap().modified().unwrap() != LONG_AGO
    }

    #[test]
    fn rot_finds_the_data_in_a_sparse_file() {
        let home = tempfile::tempdir().unwrap();
        let (partial, output) = (home.path().join("partial"), home.path().join("output"));
        let file = File::create(&partial).unwrap();
        file.set_len(8 << 20).unwrap();
        let target = Target::open(&partial, &output).unwrap();
        assert_eq!(target.rot(1).unwrap(), None);

        file.write_all_at(&[7; 1 << 16], 2 << 20).unwrap();
        assert_eq!(target.rot(1).unwrap(), Some(false));
        let bytes = fs::read(&partial).unwrap();
        assert!(bytes[2 << 20..][..1 << 16].iter().any(|&byte| byte != 7));
    }

    #[test]
    fn rot_in_an_output_moves_no_time() {
        let home = tempfile::tempdir().unwrap();
        let (partial, output) = hashed_download(home.path());
        fs::rename(partial, &output).unwrap();
        assert_eq!(Target::open(&output, &output).unwrap().rot(1).unwrap(), Some(true));
        assert!(!shows(&output));
    }

    #[test]
    fn rot_that_a_renaming_overtakes_shows_until_the_time_is_put_back() {
        let home = tempfile::tempdir().unwrap();
        let (partial, output) = hashed_download(home.path());
        let target = Target::open(&partial, &output).unwrap();
        fs::rename(partial, &output).unwrap();
        assert_eq!(target.rot(1).unwrap(), Some(true));
        assert!(shows(&output));
        target.put_time_back().unwrap();
        assert!(!shows(&output));
    }

    #[test]
    fn no_time_is_put_back_in_a_download_or_in_a_file_that_was_mended() {
        let home = tempfile::tempdir().unwrap();
        let (partial, output) = hashed_download(home.path());
        let target = Target::open(&partial, &output).unwrap();
        target.rot(1).unwrap();
        target.put_time_back().unwrap();
        assert!(shows(&partial));

        let mended = LONG_AGO + std::time::Duration::from_secs(60);
        File::open(&partial).unwrap().set_modified(mended).unwrap();
        fs::rename(partial, &output).unwrap();
        target.put_time_back().unwrap();
        assert!(shows(&output));
    }
}

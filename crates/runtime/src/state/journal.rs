//! A file that entries are only ever added to. A crash may tear the last one, which is then dropped.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::marker::PhantomData;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use patchswarm_trust::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::files::{self, FileContext, Place, Readers};
use crate::{Error, platform};

/// Each entry follows its length, and so many bytes of its hash.
const CHECK_LEN: usize = 8;

const UNREAD: &str = ".unread-";

#[derive(Clone)]
pub(crate) struct Journal<T> {
    path: Place,
    file: Arc<Mutex<Tail>>,
    entries: PhantomData<T>,
}

struct Tail {
    file: File,
    /// Where the last whole entry ends. What a failed write has left beyond it is written over.
    len: u64,
    synced_len: u64,
    /// So many bytes past the last entry are taken on the disk beforehand. Their zeros are no entry.
    spare: u64,
}

impl Tail {
    /// A disk that is full already leaves only the room that was taken before.
    fn take_spare_room(&self) {
        if self.spare > 0 {
            platform::allocate(&self.file, self.len + self.spare).ok();
        }
    }
}

impl<T: Serialize + DeserializeOwned> Journal<T> {
    /// Returns the entries up to the first that is damaged, and cuts the file off there. One that
    /// cannot be read to its end may be the only copy of the rest. It is kept under another name and
    /// tried at each start, so an entry may come twice, but never before one that it followed.
    pub(super) fn open(path: impl Into<Place>) -> Result<(Self, Vec<T>), Error> {
        let (path, mut bytes) = (path.into(), Vec::new());
        let unread = once_unread(&path)?;
        let mut file = files::open_own(&path).to("open", &path)?;
        let is_read = match files::persistently(|| file.read_to_end(&mut bytes)) {
            Err(error) if !platform::is_unreadable(&error) => return Err(error).to("read", &path),
            result => result.is_ok(),
        };
        let (entries, sound) = entries_in(&bytes);
        if !is_read {
            drop(file);
            let number = unread.keys().next_back().map_or(0, |last| last.saturating_add(1));
            let kept = path.with_suffix(&format!("{UNREAD}{number:08x}"));
            path.move_to(&kept).to("rename", &path)?;
            files::write_durably(&path, sound, Readers::Anyone)?;
            file = files::open_own(&path).to("open", &path)?;
        }
        let len = sound.len() as u64;
        // Zeros are spare room, which a full disk would not give back.
        if is_read && bytes[sound.len()..].iter().any(|&byte| byte != 0) {
            file.set_len(len).to("write", &path)?;
        }
        let file = Arc::new(Mutex::new(Tail { file, len, synced_len: len, spare: 0 }));
        let earlier = unread.values().filter_map(|kept| files::read_own(kept).ok()?);
        let entries = earlier.flat_map(|bytes| entries_in(&bytes).0).chain(entries).collect();
        Ok((Self { path, file, entries: PhantomData }, entries))
    }

    /// The same, but the entries that are not `wanted` any more leave the file too, if there is room to write it anew.
    pub(super) fn open_keeping(
        path: Place,
        wanted: impl Fn(&T) -> bool,
    ) -> Result<(Self, Vec<T>), Error> {
        let (journal, mut entries) = Self::open(path.clone())?;
        if entries.iter().all(&wanted) {
            return Ok((journal, entries));
        }
        drop(journal);
        entries.retain(wanted);
        files::write_durably(&path, &bytes_of(&entries), Readers::Anyone).ok();
        Ok((Self::open(path)?.0, entries))
    }

    /// From now on, so many bytes of entries can still be appended once the disk has filled.
    pub(super) fn keep_spare_room(&self, bytes: u64) {
        let mut tail = self.tail();
        tail.spare = bytes;
        tail.take_spare_room();
    }

    /// From here on the entries survive a kill, and after [`sync`](Self::sync) a power cut. After an
    /// error none of them counts, and they may be appended again.
    pub(crate) fn append<'a>(&self, entries: impl IntoIterator<Item = &'a T>) -> Result<(), Error>
    where
        T: 'a,
    {
        let (bytes, mut tail) = (bytes_of(entries), self.tail());
        platform::write_all_at(&tail.file, &bytes, tail.len).to("write", &self.path)?;
        tail.len += bytes.len() as u64;
        tail.take_spare_room();
        Ok(())
    }

    pub(crate) fn sync(&self) -> Result<(), Error> {
        let len = self.tail().len;
        files::sync_file(&self.path).to("sync", &self.path)?;
        files::sync_folder_of(&self.path)?;
        self.tail().synced_len = len;
        Ok(())
    }

    /// For after a failed sync, since the system does not try twice to write the same bytes. All
    /// that came since the last good one must be appended again.
    pub(crate) fn forget_unsynced(&self) {
        let mut tail = self.tail();
        tail.len = tail.synced_len;
    }

    fn tail(&self) -> MutexGuard<'_, Tail> {
        self.file.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn bytes_of<'a, T: Serialize + 'a>(entries: impl IntoIterator<Item = &'a T>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for entry in entries {
        let entry = postcard::to_stdvec(entry).expect("an entry is plain data");
        bytes.extend((entry.len() as u32).to_le_bytes());
        bytes.extend(&Digest::of(&entry).0[..CHECK_LEN]);
        bytes.extend(entry);
    }
    bytes
}

/// The files of this journal that once could not be read, by their rising numbers.
fn once_unread(journal: &Place) -> Result<BTreeMap<u64, Place>, Error> {
    let prefix = format!("{}{UNREAD}", journal.file_name().unwrap_or_default().display());
    let (folder, mut unread) = (files::folder_of(journal), BTreeMap::new());
    for child in std::fs::read_dir(folder).to("list", folder)? {
        let name = child.to("list", folder)?.file_name();
        let digits = name.to_str().and_then(|name| name.strip_prefix(&prefix));
        let number = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
        unread.extend(number.map(|number| (number, journal.with_name(&name))));
    }
    Ok(unread)
}

/// Those up to the first that is damaged, and the bytes that they take.
fn entries_in<T: DeserializeOwned>(bytes: &[u8]) -> (Vec<T>, &[u8]) {
    let (mut entries, mut rest) = (Vec::new(), bytes);
    while let Some((entry, after)) = first_entry(rest) {
        entries.push(entry);
        rest = after;
    }
    (entries, &bytes[..bytes.len() - rest.len()])
}

fn first_entry<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (check, rest) = rest.split_at_checked(CHECK_LEN)?;
    let (entry, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    let entry = Some(entry).filter(|entry| Digest::of(entry).0.starts_with(check))?;
    Some((postcard::from_bytes(entry).ok()?, rest))
}

#[cfg(test)]
mod tests {
    use patchswarm_protocol::Memo;
    use patchswarm_trust::PeerId;

    use super::*;

    #[test]
    fn what_a_failed_write_has_left_hides_no_later_entry() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Journal::<u64>::open(folder.path().join("journal")).unwrap();
        let (journal, _) = open();
        journal.append(&[1]).unwrap();
        let mut file = File::options().append(true).open(&*journal.path).unwrap();
        std::io::Write::write_all(&mut file, &[1, 0, 0]).unwrap();
        journal.append(&[2]).unwrap();
        assert_eq!(open().1, [1, 2]);
    }

    #[test]
    fn an_earlier_programs_page_of_short_ids_hides_no_later_memo() {
        let folder = tempfile::tempdir().unwrap();
        let (path, later) = (folder.path().join("journal"), Memo::Reprieved(PeerId([1; 32])));
        // Its variant, origin, run, page, salt, one id and signature.
        let page = (3u8, 0u8, [2u8; 8], 0u8, [3u8; 8], vec![4u8; 8], [[5u8; 32]; 2]);
        Journal::open(&path).unwrap().0.append(&[page]).unwrap();
        Journal::open(&path).unwrap().0.append([&later]).unwrap();
        assert_eq!(Journal::<Memo>::open(&path).unwrap().1, [Memo::ShortPage, later]);
    }

    #[test]
    fn files_that_once_could_not_be_read_come_back_in_their_order() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Journal::<u64>::open(folder.path().join("journal")).unwrap();
        for number in 0..20 {
            let (journal, _) = open();
            journal.append(&[number]).unwrap();
            let kept = journal.path.with_suffix(&format!("{UNREAD}{number:08x}"));
            journal.path.move_to(&kept).unwrap();
        }
        open().0.append(&[20]).unwrap();
        assert_eq!(open().1, Vec::from_iter(0..=20));
    }

    #[test]
    fn a_torn_or_rotten_entry_ends_the_journal_and_new_ones_follow_the_last_good_one() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Journal::<u64>::open(folder.path().join("journal")).unwrap();
        let damages: [fn(&mut Vec<u8>); 2] =
            [|bytes| _ = bytes.pop(), |bytes| *bytes.last_mut().unwrap() ^= 1];
        for damage in damages {
            let (journal, _) = open();
            journal.append(&[1, 2]).unwrap();
            let mut bytes = std::fs::read(&*journal.path).unwrap();
            damage(&mut bytes);
            std::fs::write(&*journal.path, bytes).unwrap();
            open().0.append(&[3]).unwrap();
            assert_eq!(open().1, [1, 3]);
            std::fs::remove_file(&*journal.path).unwrap();
        }
    }
}

//! Temporary: notes when each seal and its stamp pass a place. `scripts/where-seals-wait` adds it up.

use std::{cell::RefCell, fs::File, io::Write, sync::LazyLock, time::SystemTime};

static FOLDER: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("STOPWATCH").ok());

thread_local!(static FILE: RefCell<Option<File>> = const { RefCell::new(None) });

/// Both messages start with their tag and the seal.
pub(crate) fn note(place: u8, frame: &[u8]) {
    let (Some(folder), [tag @ (15 | 16), rest @ ..]) = (&*FOLDER, frame) else { return };
    let micros = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let line = [&rest[..7], &[place + 4 * (tag - 15)], &micros.to_le_bytes()].concat();
    let name = || format!("{folder}/{}-{:?}", std::process::id(), std::thread::current().id());
    FILE.with_borrow_mut(|file| {
        file.get_or_insert_with(|| File::create(name()).unwrap()).write_all(&line).unwrap()
    });
}

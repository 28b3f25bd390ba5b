//! The C interface. The comments on its public items become `include/patchswarm.h`, and
//! `docs/guide/launchers.md` is the guide.
#![allow(unsafe_code, reason = "C hands us raw pointers, and finds our functions by name")]

mod bugs;
mod controls;
mod event;
mod failure;
mod game;
mod inbox;
mod job;
/// cbindgen:ignore
mod node;
mod options;
mod signals;
mod text;
mod work;

use std::ffi::c_char;
use std::ptr;
use std::time::Duration;

use patchswarm_runtime::{Code, peer_key};

pub use controls::*;
pub use event::{Event, Kind, Phase};
use failure::{Failure, answer};
pub use game::*;
pub use job::Job;
pub use options::Options;

/// What a game's files say of it.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// No game is on record.
    Absent = 0,
    /// Every file has the length and the time with which it was verified.
    Ready = 1,
    /// A file is gone, has been written to or copied, or was found wrong. That may be a mod, and the
    /// game may run. An update checks it, and repairs what is wrong.
    Changed = 2,
    /// An update was cut short. The game must not be started until one has ended.
    HalfUpdated = 3,
    /// As verified, but some of the chosen parts are still to come. The game may be started.
    Playable = 4,
}

/// What a game's folder holds.
#[repr(C)]
pub struct Installed {
    /// Whether the game is as it was verified. If not, `patchswarm_inspect` says why.
    pub ready: bool,
    /// The version's name, cut to fit. It is empty if nothing is on record.
    pub version: [c_char; 256],
}

/// Starts to download the patch at `options->manifest` to `options->path`, or resumes that.
///
/// It returns at once, and fails only if the options are malformed or no thread can be had. Every
/// other failure comes in the job's last event.
///
/// # Safety
///
/// `options` and its strings must be valid during the call. `*job` is set, to NULL on a failure.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_get(options: *const Options, job: *mut *mut Job) -> Code {
    // SAFETY: The caller promises the same.
    unsafe { start(options, job, work::Work::Get) }
}

/// Starts to install, update or repair the game in the folder `options->path`, or resumes that.
///
/// # Safety
///
/// As for `patchswarm_get`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_update(options: *const Options, job: *mut *mut Job) -> Code {
    // SAFETY: The caller promises the same.
    unsafe { start(options, job, work::Work::Update) }
}

/// Starts to download what `patchswarm_update` would, while the game runs. It changes nothing in the
/// game, and has the event `FETCHED` in place of `SAVED`. Free the job before you start the update.
///
/// # Safety
///
/// As for `patchswarm_get`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_fetch(options: *const Options, job: *mut *mut Job) -> Code {
    // SAFETY: The caller promises the same.
    unsafe { start(options, job, work::Work::Fetch) }
}

/// Starts to find out what `patchswarm_update` would take. It fetches no block and writes nothing. The
/// answer is the event `STATUS`.
///
/// # Safety
///
/// As for `patchswarm_get`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_status(options: *const Options, job: *mut *mut Job) -> Code {
    // SAFETY: The caller promises the same.
    unsafe { start(options, job, work::Work::Status) }
}

/// Gives an update the ticket that it has asked for with `NEEDS_TICKET`.
///
/// # Safety
///
/// `ticket` must be a string.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_set_ticket(job: Option<&Job>, ticket: *const c_char) -> Code {
    answer(|| {
        // SAFETY: It is NULL or a string, as the caller promises.
        let ticket = unsafe { options::parsed("ticket", ticket, Code::Credentials) }?;
        let ticket = ticket.ok_or_else(|| Failure::usage("`ticket` is NULL"))?;
        job.inspect(|job| job.controls(|it| it.set_ticket(ticket)));
        Ok(())
    })
}

unsafe fn start(options: *const Options, job: *mut *mut Job, work: work::Work) -> Code {
    // SAFETY: Both pointers are NULL or valid, as the caller promises.
    answer(|| unsafe {
        write("job", job, ptr::null_mut())?;
        write("job", job, Box::into_raw(Box::new(work.start(options, None)?)))
    })
}

/// Waits up to `timeout_ms` for the job's next event, and returns whether it filled in `*event`.
///
/// With a timeout of 0 it never blocks, so a window's own loop can call it. Once the job has ended,
/// it gives the last event again. A job never waits for its events to be read, but leaves out
/// progress while they pile up.
///
/// # Safety
///
/// `job` must not have been freed. The event's strings last until the next call for this job, or
/// until it is freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_next_event(
    job: *const Job,
    timeout_ms: u32,
    event: *mut Event,
) -> bool {
    // SAFETY: It is NULL or a live job, as the caller promises.
    let Some(job) = unsafe { job.as_ref() }.filter(|_| !event.is_null()) else { return false };
    let next = bugs::catch(|| job.next_event(Duration::from_millis(timeout_ms.into())));
    // SAFETY: The caller has room for an event there.
    next.flatten().map(|next| unsafe { event.write(next) }).is_some()
}

/// Stops the job if it still runs, waits until it has let go of its files, and frees it.
///
/// # Safety
///
/// `job` must be NULL or live, and no other call may be using it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_free(job: *mut Job) {
    if !job.is_null() {
        // SAFETY: `start` made it from a box, and nobody uses it after this.
        bugs::catch(|| drop(unsafe { Box::from_raw(job) }));
    }
}

/// Writes the key for which the studio's account service must issue a ticket, as 64 hexadecimal
/// digits and a zero byte. If the state folder has no identity yet, this makes one.
///
/// # Safety
///
/// `state` must be a string, and `key` must have room for 65 bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_peer_key(state: *const c_char, key: *mut c_char) -> Code {
    answer(|| {
        // SAFETY: It is NULL or a string, as the caller promises.
        let state = unsafe { text::required("state", state) }?;
        let digits: [c_char; 65] = text::to_array(&peer_key(state.as_ref())?.to_string());
        // SAFETY: The caller has room for as many there.
        unsafe { write("key", key.cast(), digits) }
    })
}

/// Says which version a game's folder holds. It hashes nothing, so a launcher can ask at every start.
///
/// # Safety
///
/// `path` must be a string, and `installed` must have room for the answer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_installed(
    path: *const c_char,
    installed: *mut Installed,
) -> Code {
    // SAFETY: The caller promises the same, and the condition is ours.
    unsafe { patchswarm_inspect(path, installed, &mut Condition::Absent) }
}

/// The same, and it also tells a game that has changed from one that is half updated.
///
/// # Safety
///
/// `path` must be a string, and `installed` and `condition` must have room for the answers.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn patchswarm_inspect(
    path: *const c_char,
    installed: *mut Installed,
    condition: *mut Condition,
) -> Code {
    answer(|| {
        // SAFETY: It is NULL or a string, as the caller promises.
        let path = unsafe { text::required("path", path) }?;
        let record = patchswarm_update::installed(path.as_ref())?;
        let found = record.as_ref().map_or(Condition::Absent, |it| match it.condition {
            patchswarm_update::Condition::Ready => Condition::Ready,
            patchswarm_update::Condition::Playable => Condition::Playable,
            patchswarm_update::Condition::Changed => Condition::Changed,
            patchswarm_update::Condition::HalfUpdated => Condition::HalfUpdated,
        });
        let (ready, version) = record.map(|it| (it.ready, it.version)).unwrap_or_default();
        // SAFETY: The caller has room for them there.
        unsafe {
            write("condition", condition, found)?;
            write("installed", installed, Installed { ready, version: text::to_array(&version) })
        }
    })
}

/// Why the last call on this thread that returns a `PatchswarmCode` failed, and what to do. The
/// string lasts until the next such call.
#[unsafe(no_mangle)]
pub extern "C" fn patchswarm_last_error() -> *const c_char {
    failure::last_message()
}

unsafe fn write<T>(name: &str, to: *mut T, value: T) -> Result<(), Failure> {
    let to = ptr::NonNull::new(to).ok_or_else(|| Failure::usage(format!("`{name}` is NULL")))?;
    // SAFETY: The caller promises that there is room.
    unsafe { to.write(value) };
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::ffi::CStr;

    use super::*;

    fn refusal(options: *const Options) -> (Code, String) {
        let mut job = ptr::dangling_mut();
        // SAFETY: The options are NULL or valid, and the message lasts until the next call.
        let (code, message) =
            unsafe { (patchswarm_get(options, &mut job), CStr::from_ptr(patchswarm_last_error())) };
        assert!(job.is_null());
        (code, message.to_string_lossy().into())
    }

    #[test]
    fn malformed_options_are_refused_by_name() {
        let fine = || Options {
            size: size_of::<Options>(),
            manifest: c"manifest".as_ptr(),
            path: c"path".as_ptr(),
            // SAFETY: Zero is every field's default.
            ..unsafe { std::mem::zeroed() }
        };
        assert_eq!(refusal(ptr::null()).0, Code::Usage);
        for (options, code, word) in [
            (Options { size: 8, ..fine() }, Code::Usage, "sizeof"),
            (Options { path: ptr::null(), ..fine() }, Code::Usage, "`path`"),
            (Options { manifest: c"\xff".as_ptr(), ..fine() }, Code::Usage, "UTF-8"),
            (Options { publisher: c"12".as_ptr(), ..fine() }, Code::Usage, "`publisher`"),
            // Taken for no key at all, it would let in anybody's manifest.
            (Options { publisher: c"".as_ptr(), ..fine() }, Code::Usage, "`publisher`"),
            (Options { mirrors: c"ftp://a".as_ptr(), ..fine() }, Code::Usage, "ftp://a"),
            (Options { mirrors: c"ftp://me:pw@a".as_ptr(), ..fine() }, Code::Usage, "me:***@a"),
            (Options { parts: c"\n".as_ptr(), ..fine() }, Code::Usage, "`parts`"),
            (Options { ticket: c"12".as_ptr(), ..fine() }, Code::Credentials, "`ticket`"),
        ] {
            let refused = refusal(&options);
            assert!(refused.0 == code && refused.1.contains(word), "{refused:?}");
        }
    }
}

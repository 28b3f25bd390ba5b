//! Gathers the profile from the notes over which earlier releases spread it.

use patchswarm_trust::{Digest, EarlierChannel, Imported, PatchId, PeerId};

use crate::Error;
use crate::install::disk::Disk;
use crate::install::fetched::{Fetched, Known, Open};
use crate::install::found::time_of;
use crate::install::notes::Note;
use crate::install::profile::{Arrival, Choice, Pin, Profile, Reserved, SeenSerial};
use crate::install::reading::{is_present, metadata};
use crate::install::state::Version;

const PIN: [&str; 2] = ["pin", "pin.copy"];
const UNTRIED: &str = "pin.untried";
const CHANNELS: [&str; 2] = ["channels", "channels.copy"];
const CAME_OUT: &str = "came-out";
const CHOICE: [&str; 2] = ["choice", "choice.copy"];
const FETCHED: [&str; 2] = ["fetched", "fetched.copy"];
/// Before `fetched`, this held one sealed pre-load's time and objects, but not its release.
const PRELOAD: &str = "preload";
const WITHDRAWN_PRELOAD: &str = "withdrawn-preload";

/// The default, for a folder that has none of those notes. Fails if it cannot tell which keys are retired.
pub(in crate::install) fn profile(disk: &Disk) -> Result<Profile, Error> {
    let mut profile = Profile::default();
    read_pin(disk, &mut profile)?;
    read_channels(disk, &mut profile)?;
    read_times(disk, &mut profile)?;
    (profile.choice, profile.fetched) = (choice(disk)?, fetched(disk)?);
    Ok(profile)
}

/// For a folder whose profile has been written.
pub(in crate::install) fn clear_away_profile(disk: &Disk) -> Result<(), Error> {
    let single = [UNTRIED, CAME_OUT, PRELOAD, WITHDRAWN_PRELOAD];
    let mut notes = [PIN, CHANNELS, CHOICE, FETCHED].into_iter().flatten().chain(single);
    notes.try_for_each(|name| disk.remove(&disk.own(name)))
}

fn read_pin(disk: &Disk, profile: &mut Profile) -> Result<(), Error> {
    for name in PIN {
        match disk.read_note::<(PeerId, Option<(Version, u8)>)>(name)? {
            Note::Present((key, last)) => {
                let is_untried = is_present(&disk.own(UNTRIED))?;
                profile.pin = if is_untried { Pin::Untried(key) } else { Pin::Held(key) };
                profile.last = last.map(|(version, _)| version);
                break;
            }
            Note::Unknown => profile.pin = Pin::Lost,
            Note::Absent => {}
        }
    }
    Ok(())
}

/// The note has each channel's latest file, and after it the last in which the installed release was live. Format 2
/// added the hash of each file's location.
fn read_channels(disk: &Disk, profile: &mut Profile) -> Result<(), Error> {
    type Seen<File> = (Vec<File>, Vec<(PeerId, PeerId)>);
    let note = match disk.read_twice::<Seen<(Vec<u8>, Option<Digest>)>>(CHANNELS, 2) {
        Err(Error::NewerInstall(_)) => disk.read_twice::<Seen<Vec<u8>>>(CHANNELS, 1)?,
        note => note?.map(|(files, keys)| (files.into_iter().map(|it| it.0).collect(), keys)),
    };
    let (files, handovers) = match note {
        Note::Present(seen) => seen,
        Note::Absent => return Ok(()),
        Note::Unknown => return Err(Error::NoteDamaged(disk.own(CHANNELS[0]))),
    };
    profile.handovers = handovers;
    for file in files.iter().flat_map(|file| EarlierChannel::from_bytes(file)) {
        let (name, release) = (file.name(), file.live());
        let Some(Imported { id, serial }) = file.state().imported else { continue };
        if profile.arrival_of(release).is_none() {
            // A serial was the time of its promotion.
            let (channel, out_by_ms) = (Some(name.into()), Some(serial));
            profile.arrivals.push(Arrival { release, channel, out_by_ms, unlocked_ms: None });
        }
        if profile.serials.iter().all(|it| it.channel != name) {
            let owner = file.game().owner();
            profile.serials.push(SeenSerial { channel: name.into(), id, owner, serial });
        }
    }
    Ok(())
}

/// Each entry has a release, the time at which an origin first confirmed it, and that of its unlock.
fn read_times(disk: &Disk, profile: &mut Profile) -> Result<(), Error> {
    let noted = disk.recall::<Vec<(PatchId, u64, Option<u64>)>>(CAME_OUT)?.unwrap_or_default();
    for (release, by_ms, unlocked_ms) in noted {
        let out_by_ms = Some(by_ms);
        match profile.arrivals.iter_mut().find(|it| it.release == release) {
            Some(arrival) => arrival.unlocked_ms = unlocked_ms,
            None => {
                profile.arrivals.push(Arrival { release, channel: None, out_by_ms, unlocked_ms })
            }
        }
    }
    Ok(())
}

/// Format 1 had only the game's parts and its releases.
fn choice(disk: &Disk) -> Result<Choice, Error> {
    let note = match disk.read_twice(CHOICE, 2) {
        Err(Error::NewerInstall(_)) => disk
            .read_twice(CHOICE, 1)?
            .map(|(parts, releases)| Choice { parts, releases, ..Choice::default() }),
        note => note?.map(|(parts, releases, pending, names, stand_ins)| Choice {
            parts,
            releases,
            pending,
            names,
            stand_ins,
            ..Choice::default()
        }),
    };
    let mut choice = match note {
        Note::Present(choice) => choice,
        Note::Absent => Choice::default(),
        Note::Unknown => Choice { is_lost: true, ..Choice::default() },
    };
    choice.pending.iter_mut().for_each(|it| drop_id(&mut it.place.channel));
    Ok(choice)
}

/// Format 1 never has [`Known::Sealed`], and is otherwise the same.
fn fetched(disk: &Disk) -> Result<Reserved, Error> {
    let note = match disk.read_twice(FETCHED, 2) {
        Err(Error::NewerInstall(_)) => disk.read_twice(FETCHED, 1),
        note => note,
    };
    let nameless = |(since_ms, objects)| vec![Fetched { since_ms, objects, ..Fetched::default() }];
    let (name, note) = match note? {
        Note::Absent => (PRELOAD, disk.read_note(PRELOAD)?.map(nameless)),
        note => (FETCHED[0], note),
    };
    let mut reserved =
        Reserved { withdrawn_preload: disk.recall(WITHDRAWN_PRELOAD)?, ..Reserved::default() };
    match note {
        Note::Present(all) => reserved.all = all,
        Note::Absent => {}
        Note::Unknown => {
            let written = metadata(&disk.own(name))?.and_then(|it| time_of(&it));
            reserved.unknown_since_ms = Some(written.unwrap_or_default().as_millis() as u64);
        }
    }
    for fetched in &mut reserved.all {
        if let Known::Open(Open { channel, .. }) | Known::Sealed { channel, .. } =
            &mut fetched.known
        {
            drop_id(channel);
        }
    }
    Ok(reserved)
}

/// A slash and an id followed a channel's name, while a game could have several channels of one name.
fn drop_id(channel: &mut Option<String>) {
    if let Some(name) = channel {
        name.truncate(name.rfind('/').unwrap_or(name.len()));
    }
}

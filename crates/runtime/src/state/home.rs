//! Tells a state folder that lies inside a game from a copy of it.
//!
//! A peer keeps one link for a key. So two copies of a game that kept their identity would close each
//! other's links to every source.

use patchswarm_trust::Identity;

use super::identity;
use crate::files::{self, FileContext, Place, Readers};
use crate::{Error, platform};

/// A hash of the computer's name and the folder's path, twice, so that rot is not taken for a move.
const HOME: &str = "home";

/// The folder's [`Home::folder`].
const FOLDER: &str = "home-folder";

/// The identity that the folder had at its last place.
const COPIED: &str = "identity-copied.key";

/// Begins the names of those from before that. Any of them may be the one to which an account is tied.
const EARLIER: &str = "identity-earlier-";

/// A computer may get a new name at every start. The first ones stay then, and the last.
const EARLIER_MAX: usize = 64;

/// Where a state folder lies, by two signs that a copy of it lacks.
pub(super) struct Home {
    /// A hash of the computer's name and the folder's path. It outlasts a backup that is restored.
    place: [u8; 32],
    /// A hash of what the system knows the computer and the folder by, if anything. It outlasts a new name for either.
    folder: Option<[u8; 32]>,
}

impl Home {
    pub(super) fn of(folder: &Place) -> Option<Self> {
        let mut place = blake3::Hasher::new();
        place.update(&platform::computer_name()).update(&[0]);
        place.update(folder.canonicalize().ok()?.as_os_str().as_encoded_bytes());
        let mark = platform::lasting_mark(&folder.metadata().ok()?);
        Some(Self {
            place: place.finalize().into(),
            folder: mark.map(|it| blake3::hash(&it).into()),
        })
    }

    pub(super) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (place, folder) = bytes.split_first_chunk()?;
        Some(Self { place: *place, folder: folder.try_into().ok() })
    }

    pub(super) fn to_bytes(&self) -> Vec<u8> {
        self.place.iter().chain(self.folder.iter().flatten()).copied().collect()
    }

    /// Whether either sign is the same.
    pub(super) fn may_be(&self, other: &Self) -> bool {
        self.place == other.place || (self.folder.is_some() && self.folder == other.folder)
    }
}

/// Whether the folder was noted at another place. One that was never noted may go anywhere.
pub(super) fn is_elsewhere(folder: &Place) -> bool {
    let noted = files::read_own(folder.join(HOME)).ok().flatten().unwrap_or_default();
    let (first, second) = noted.split_at(noted.len() / 2);
    let is_sound = first.len() == blake3::OUT_LEN && first == second;
    is_sound && here(folder).is_some_and(|here| here != noted)
}

/// Only for whoever holds the folder's lock, like the next.
pub(super) fn note(folder: &Place) -> Result<(), Error> {
    let mark = Home::of(folder).and_then(|it| it.folder).map(Vec::from);
    for (name, sign) in [(HOME, here(folder)), (FOLDER, mark)] {
        let path = folder.join(name);
        if let Some(sign) =
            sign.filter(|it| files::read_own(&path).ok().flatten().as_ref() != Some(it))
        {
            files::write_durably(path, &sign, Readers::Anyone)?;
        }
    }
    Ok(())
}

/// Gives a copy an identity of its own, and so too another user of the computer, who may not read the one that is there.
pub(super) fn settle(folder: &Place) -> Result<(), Error> {
    let is_a_copy = is_elsewhere(folder) && !is_only_renamed(folder)?;
    if is_a_copy || is_another_users(folder) { renew(folder) } else { Ok(()) }
}

/// Whether this is the very folder that was noted, and an account has given one of its few places to its key. Any other
/// key is free, so a new name gets a new one: clones of a disk may differ in nothing else.
fn is_only_renamed(folder: &Place) -> Result<bool, Error> {
    let read = |name| files::read_own(folder.join(name)).to("read", folder);
    let Some(mark) = Home::of(folder).and_then(|it| it.folder) else { return Ok(false) };
    Ok(read(FOLDER)?.is_some_and(|it| it == mark) && read(super::TICKET)?.is_some())
}

fn is_another_users(folder: &Place) -> bool {
    let key = folder.join(identity::IDENTITY);
    let is_forbidden =
        files::read_own(&key).is_err_and(|it| it.kind() == std::io::ErrorKind::PermissionDenied);
    is_forbidden && key.symlink_metadata().is_ok_and(|it| platform::may_be_another_users(&it))
}

/// Whether a program that noted no place has run from the folder, which may have been copied since.
pub(super) fn is_unknown(folder: &Place) -> bool {
    let has = |name| files::read_own(folder.join(name)).map(|it| it.is_some()).ok();
    has(HOME) == Some(false) && has(identity::SPARE) == Some(true)
}

pub(super) fn renew(folder: &Place) -> Result<(), Error> {
    let (old, kept) = (folder.join(identity::IDENTITY), folder.join(COPIED));
    let mut places = earlier(folder).filter(|it| matches!(files::is_taken(it), Ok(false)));
    match places.next() {
        Some(free) => _ = files::if_present(kept.move_to(&free)).to("rename", &kept)?,
        None => files::remove_if_present(&kept).to("delete", &kept)?,
    }
    files::if_present(old.move_to(&kept)).to("rename", &old)?;
    identity::read_or_make(folder)?;
    note(folder)
}

/// Goes back to the identity of an earlier place if that `fits`, as the ticket of a game that was only
/// moved does. Says whether it did.
pub(super) fn take_back(folder: &Place, fits: impl Fn(Identity) -> bool) -> Result<bool, Error> {
    let fitting = |place: Place| {
        let kept = Identity::from_text(&files::text(&files::read_own(&place).ok()??)).ok()?;
        fits(kept.clone()).then_some((place, kept))
    };
    let mut places = vec![folder.join(COPIED)];
    for place in earlier(folder) {
        if !files::exists(&place)? {
            break;
        }
        places.push(place);
    }
    let Some((place, earlier)) = places.into_iter().find_map(fitting) else { return Ok(false) };
    let later = identity::read(folder).ok().flatten();
    identity::replace(folder, &earlier)?;
    // That may have been given a ticket too.
    if let Some(later) = later {
        files::write_durably(place, later.to_text().as_bytes(), Readers::OwnerOnly)?;
    }
    Ok(true)
}

fn earlier(folder: &Place) -> impl Iterator<Item = Place> {
    (1..=EARLIER_MAX).map(|number| folder.join(format!("{EARLIER}{number}.key")))
}

fn here(folder: &Place) -> Option<Vec<u8>> {
    Some(Home::of(folder)?.place.repeat(2))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_renamed_folder_keeps_a_key_that_has_a_ticket_and_a_copy_does_not() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| top.path().join(name);
        let key_in = |name: &str| {
            let key = crate::peer_key(&at(name)).unwrap();
            note(&Place::named_folder(&at(name))).unwrap();
            key
        };
        let first = key_in("a");
        fs::rename(at("a"), at("b")).unwrap();
        let second = key_in("b");
        assert_ne!(second, first);
        fs::write(at("b").join(super::super::TICKET), "from a login").unwrap();
        fs::create_dir(at("copy")).unwrap();
        for file in fs::read_dir(at("b")).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), at("copy").join(file.file_name())).unwrap();
        }
        fs::rename(at("b"), at("c")).unwrap();
        // Not every system and disk has such a mark.
        let has_a_mark = platform::lasting_mark(&at("c").metadata().unwrap()).is_some();
        assert_eq!([key_in("c") == second, key_in("copy") == second], [has_a_mark, false]);
    }
}

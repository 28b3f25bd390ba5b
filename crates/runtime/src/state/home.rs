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

/// The identity that the folder had at its last place.
const COPIED: &str = "identity-copied.key";

/// Whether the folder was noted at another place. One that was never noted may go anywhere.
pub(super) fn is_elsewhere(folder: &Place) -> bool {
    let noted = files::read_own(folder.join(HOME)).ok().flatten().unwrap_or_default();
    let (first, second) = noted.split_at(noted.len() / 2);
    let is_sound = first.len() == blake3::OUT_LEN && first == second;
    is_sound && here(folder).is_some_and(|here| here != noted)
}

/// Only for whoever holds the folder's lock, like the next.
pub(super) fn note(folder: &Place) -> Result<(), Error> {
    let path = folder.join(HOME);
    match here(folder) {
        Some(here) if files::read_own(&path).ok().flatten().as_ref() != Some(&here) => {
            files::write_durably(path, &here, Readers::Anyone)
        }
        _ => Ok(()),
    }
}

/// Gives a copy an identity of its own.
pub(super) fn settle(folder: &Place) -> Result<(), Error> {
    if is_elsewhere(folder) { renew(folder) } else { Ok(()) }
}

/// Whether a program that noted no place has run from the folder, which may have been copied since.
pub(super) fn is_unknown(folder: &Place) -> bool {
    let has = |name| files::read_own(folder.join(name)).map(|it| it.is_some()).ok();
    has(HOME) == Some(false) && has(identity::SPARE) == Some(true)
}

pub(super) fn renew(folder: &Place) -> Result<(), Error> {
    let (old, kept) = (folder.join(identity::IDENTITY), folder.join(COPIED));
    files::remove_if_present(&kept).to("delete", &kept)?;
    files::if_present(old.move_to(&kept)).to("rename", &old)?;
    identity::read_or_make(folder)?;
    note(folder)
}

/// Goes back to the identity of the last place if that `fits`, as the ticket of a game that was only
/// moved does. Says whether it did.
pub(super) fn take_back(folder: &Place, fits: impl Fn(Identity) -> bool) -> Result<bool, Error> {
    let bytes = files::read_own(folder.join(COPIED)).ok().flatten().unwrap_or_default();
    let earlier = Identity::from_text(&files::text(&bytes)).ok().filter(|it| fits(it.clone()));
    let Some(earlier) = earlier else { return Ok(false) };
    let later = identity::read(folder).ok().flatten();
    identity::replace(folder, &earlier)?;
    // That may have been given a ticket too.
    if let Some(later) = later {
        files::write_durably(folder.join(COPIED), later.to_text().as_bytes(), Readers::OwnerOnly)?;
    }
    Ok(true)
}

fn here(folder: &Place) -> Option<Vec<u8>> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&platform::computer_name()).update(&[0]);
    hasher.update(folder.canonicalize().ok()?.as_os_str().as_encoded_bytes());
    Some(hasher.finalize().as_bytes().repeat(2))
}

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

/// Begins the names of those from before that. Any of them may be the one to which an account is tied.
const EARLIER: &str = "identity-earlier-";

/// A computer may get a new name at every start. The first ones stay then, and the last.
const EARLIER_MAX: usize = 64;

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
    let mut places =
        [folder.join(COPIED)].into_iter().chain(earlier(folder).take_while(|it| it.exists()));
    let Some((place, earlier)) = places.find_map(fitting) else { return Ok(false) };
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
    let mut hasher = blake3::Hasher::new();
    hasher.update(&platform::computer_name()).update(&[0]);
    hasher.update(folder.canonicalize().ok()?.as_os_str().as_encoded_bytes());
    Some(hasher.finalize().as_bytes().repeat(2))
}

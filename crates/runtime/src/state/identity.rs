//! A peer's secret key, which is kept twice since nobody could give it back.

use patchswarm_trust::Identity;

use crate::Error;
use crate::files::{self, FileContext, Place, Readers};
use crate::platform::is_unreadable;

pub(super) const IDENTITY: &str = "identity.key";

/// The key, and then its public half, by which rot in it shows.
pub(super) const SPARE: &str = "identity-spare.key";

/// Two keys of 32 bytes that differ in no more than this are one key, after rot.
const ROTTEN_BYTES_MAX: usize = 16;

/// `None` if there is none, as when it was deleted in order to become a new peer.
pub(super) fn read(folder: &Place) -> Result<Option<Identity>, Error> {
    let path = folder.join(IDENTITY);
    let first = match files::persistently(|| files::read_own(&path)) {
        Ok(None) => return Ok(None),
        Ok(Some(bytes)) => Identity::from_text(&files::text(&bytes))
            .map_err(|_| Error::IdentityDamaged(path.to_path_buf())),
        Err(error) => Err(error).to("read", &path),
    };
    match (first, read_spare(folder)) {
        (Ok(first), Ok(Some(spare))) if is_rot_of(&first, &spare) => Ok(Some(spare)),
        (Ok(first), _) => Ok(Some(first)),
        (Err(Error::File { reason, .. }), Ok(Some(spare))) if is_unreadable(&reason) => {
            Ok(Some(spare))
        }
        (Err(Error::IdentityDamaged(_)), Ok(Some(spare))) => Ok(Some(spare)),
        (Err(Error::IdentityDamaged(_)), Err(error)) | (Err(error), _) => Err(error),
    }
}

/// Only for whoever holds the folder's lock.
pub(super) fn read_or_make(folder: &Place) -> Result<Identity, Error> {
    read(folder)?.map_or_else(|| make(folder), Ok)
}

/// Like [`read_or_make`], and leaves both copies sound. If both are damaged and any key
/// `will_do`, it makes a new one.
pub(super) fn restore(folder: &Place, will_do: bool) -> Result<Identity, Error> {
    let identity = match read_or_make(folder) {
        Err(Error::IdentityDamaged(path)) if will_do => {
            tracing::warn!(path = %path.display(), "the identity is damaged; becoming a new peer");
            let kept = format!("identity-damaged-{:08x}.key", rand::random::<u32>());
            folder.join(IDENTITY).move_to(&folder.join(kept)).to("rename", &path)?;
            make(folder)?
        }
        result => result?,
    };
    for (name, text) in [(IDENTITY, identity.to_text()), (SPARE, spare_text(&identity))] {
        let path = folder.join(name);
        let kept = files::read_own(&path).ok().flatten().unwrap_or_default();
        if kept.trim_ascii() != text.trim().as_bytes() {
            // The start does not wait for the spare's sync. If a power cut takes it, it is made again.
            let written = match name {
                SPARE => files::write_secret_whole(&path, text.as_bytes()),
                _ => files::write_durably(&path, text.as_bytes(), Readers::OwnerOnly),
            };
            if let Err(error) = written {
                tracing::warn!(%error, "the identity has only one sound copy");
            }
        }
    }
    Ok(identity)
}

/// Puts this identity in place of any that the folder has.
pub(super) fn replace(folder: &Place, identity: &Identity) -> Result<(), Error> {
    let spare = folder.join(SPARE);
    files::remove_if_present(&spare).to("delete", &spare)?;
    files::write_durably(folder.join(IDENTITY), identity.to_text().as_bytes(), Readers::OwnerOnly)
}

fn make(folder: &Place) -> Result<Identity, Error> {
    let identity = Identity::generate(&mut rand::rng());
    replace(folder, &identity)?;
    // `release` checks a publisher's key by the public key in its spare.
    files::write_secret_whole(&folder.join(SPARE), spare_text(&identity).as_bytes()).ok();
    Ok(identity)
}

fn spare_text(identity: &Identity) -> String {
    format!("{}{}\n", identity.to_text(), identity.id())
}

fn read_spare(folder: &Place) -> Result<Option<Identity>, Error> {
    let path = folder.join(SPARE);
    let bytes = files::persistently(|| files::read_own(&path)).to("read", &path)?;
    let bytes = bytes.unwrap_or_default();
    let text = files::text(&bytes);
    let Some((secret, public)) = text.split_once('\n') else { return Ok(None) };
    Ok(Identity::from_text(secret).ok().filter(|key| key.id().to_string() == public.trim()))
}

fn is_rot_of(first: &Identity, spare: &Identity) -> bool {
    let pairs = first.to_bytes().into_iter().zip(spare.to_bytes());
    pairs.filter(|(first, spare)| first != spare).count() <= ROTTEN_BYTES_MAX
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn rot_in_either_copy_leaves_the_peer_who_it_was() {
        let folder = tempfile::tempdir().unwrap();
        let peer = || restore(&Place::named_folder(folder.path()), true).unwrap().id();
        let first = peer();
        let another_digit: fn(&mut [u8]) = |text| text[40] = b'0' + u8::from(text[40] == b'0');
        for damage in [another_digit, |text| text.fill(0)] {
            for path in [IDENTITY, SPARE, IDENTITY].map(|name| folder.path().join(name)) {
                let mut text = fs::read(&path).unwrap();
                damage(&mut text);
                fs::write(path, text).unwrap();
                assert_eq!(peer(), first);
            }
        }
    }

    #[test]
    fn with_both_copies_lost_only_an_open_launch_goes_on() {
        let folder = tempfile::tempdir().unwrap();
        let first = restore(&Place::named_folder(folder.path()), false).unwrap().id();
        for name in [IDENTITY, SPARE] {
            fs::write(folder.path().join(name), [0; 64]).unwrap();
        }
        assert!(matches!(
            restore(&Place::named_folder(folder.path()), false),
            Err(Error::IdentityDamaged(_))
        ));
        assert_ne!(restore(&Place::named_folder(folder.path()), true).unwrap().id(), first);
    }

    #[test]
    fn a_key_that_was_replaced_or_deleted_does_not_come_back() {
        let folder = tempfile::tempdir().unwrap();
        let (path, other) = (folder.path().join(IDENTITY), Identity::from_bytes(&[7; 32]));
        restore(&Place::named_folder(folder.path()), false).unwrap();
        fs::write(&path, other.to_text()).unwrap();
        assert_eq!(restore(&Place::named_folder(folder.path()), false).unwrap().id(), other.id());
        fs::remove_file(path).unwrap();
        assert_ne!(restore(&Place::named_folder(folder.path()), false).unwrap().id(), other.id());
    }
}

//! Servers that are killed while they write to their file, with rot in it that they had not found.

use super::*;
use crate::patch::source::SMALL_MAX;
use crate::state::{Claim, Ownership};

/// A file that is hashed before it is served, and one that is too large for that.
const LENS: [u64; 2] = [9000, SMALL_MAX + 4096];

/// It was killed half way through writing its first generation.
fn killed_in_a_write(len: u64) -> (Home, Published) {
    let (home, patch) = (Home::new(), Published::file(noise(len as usize)));
    fs::write(home.path(GAME), &patch.bytes).unwrap();
    let (source, _) = home.serve(&patch, "state", false).unwrap();
    assert_eq!(source.confirm(NEVER).unwrap(), Some(Vec::new()));
    home.edit(GAME, 1500, b"some rot", true);
    home.edit(GAME, len - 100, b"more rot", true);
    let found = source.patch.file.version().unwrap();
    source.repair.record(Ownership::Claimed(Claim::from_now(found.files, found.fingerprint)));
    home.edit(GAME, 0, &patch.bytes[..1024], false);
    (home, patch)
}

#[test]
fn rot_that_nobody_had_found_does_not_stop_a_repair_after_a_kill() {
    for len in LENS {
        let (home, patch) = killed_in_a_write(len);
        home.seed(&patch, false, &mut || false).unwrap();
        assert!(home.holds(&patch) && home.has_anywhere(b"more rot"));
    }
}

#[test]
fn an_edit_after_the_kill_is_left_alone() {
    // The kill was a minute ago, or the clock has been set back since.
    for (len, shift) in LENS.into_iter().flat_map(|len| [(len, -60), (len, 60)]) {
        let (home, patch) = killed_in_a_write(len);
        home.edit(GAME, 5000, b"a newer build", false);
        let state = State::open(home.path("state"), &patch.manifest).unwrap();
        let Some(Ownership::Claimed(mut claim)) = state.ownership_of(&home.path(GAME)) else {
            panic!("no repair is on record");
        };
        claim.start = claim.start.saturating_add_signed(shift);
        state.keep_ownership(&home.path(GAME), Ownership::Claimed(claim)).unwrap();
        drop(state);

        let edited = fs::read(home.path(GAME)).unwrap();
        assert!(matches!(home.seed(&patch, false, &mut || false), Err(Error::Mismatch(_))));
        assert!(fs::read(home.path(GAME)).unwrap() == edited);
    }
}

#[test]
fn a_sound_copy_that_could_not_be_repaired_is_served_in_spite_of_repair() {
    for len in LENS {
        let (home, patch) = (Home::new(), Published::file(noise(len as usize)));
        fs::write(home.path(GAME), &patch.bytes).unwrap();
        fs::hard_link(home.path(GAME), home.path("other name")).unwrap();
        assert_eq!(home.serve(&patch, "state", true).unwrap().1, Stored::Everything);
        home.edit(GAME, 10, b"an edit", false);
        assert!(matches!(home.serve(&patch, "state", true), Err(Error::Linked(_))));
    }
}

//! Servers whose files are too large to be hashed before they are served or repaired.

use super::*;
use crate::patch::guard::SMALL_MAX;
use crate::state::Ownership;

/// It had found the rot in its first generation and not that in its last, and was killed in a write.
fn killed_with_rot_unfound() -> (Home, Published) {
    let (home, patch) = (Home::new(), Published::file(noise(SMALL_MAX as usize + 4096)));
    fs::write(home.path(GAME), &patch.bytes).unwrap();
    let state = Arc::new(State::open(home.path("state"), &patch.manifest).unwrap());
    let opened = Source::open(&home.path(GAME), false, &patch.manifest, &identity(), &state, NEVER);
    let (source, _) = opened.unwrap().unwrap();
    assert!(source.confirm(NEVER).unwrap());
    home.edit(GAME, 0, b"some rot", true);
    home.edit(GAME, SMALL_MAX, b"more rot", true);
    source.allow_repair(Some(0)).unwrap();
    source.guard.write(0, &[0xcd; 64]).unwrap();
    (home, patch)
}

#[test]
fn rot_that_nobody_had_found_does_not_stop_a_repair_after_a_kill() {
    let (home, patch) = killed_with_rot_unfound();
    home.seed(&patch, false, &mut || false).unwrap();
    assert!(home.holds(&patch) && home.has_anywhere(b"more rot"));
}

#[test]
fn an_edit_after_the_kill_is_left_alone() {
    // The kill was a minute ago, or the clock has been set back since.
    for shift in [-60, 60] {
        let (home, patch) = killed_with_rot_unfound();
        home.edit(GAME, 9000, b"a newer build", false);
        let state = State::open(home.path("state"), &patch.manifest).unwrap();
        let Some(Ownership::Repairing(mut claim)) = state.ownership_of(&home.path(GAME)) else {
            panic!("no repair is on record");
        };
        let spell = claim.spell.as_mut().unwrap();
        spell.start = spell.start.saturating_add_signed(shift);
        state.keep_ownership(&home.path(GAME), Ownership::Repairing(claim)).unwrap();
        drop(state);

        let edited = fs::read(home.path(GAME)).unwrap();
        assert!(matches!(home.seed(&patch, false, &mut || false), Err(Error::Mismatch(_))));
        assert!(fs::read(home.path(GAME)).unwrap() == edited);
    }
}

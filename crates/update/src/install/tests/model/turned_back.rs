//! Stories in which a killed update was taken back wrongly. See journal/bugs/an-update-was-taken-back-to-a-wrong-tree.md.

use super::{Scope, Story};

fn tell(seed: u64, links: bool) {
    Story::new(seed, Scope { links, paks: false, late_losses: false }).tell().unwrap();
}

#[test]
fn an_empty_folder_comes_back_in_the_place_of_a_killed_updates_file() {
    tell(20_001_683, false);
}

#[test]
fn an_edited_program_of_a_killed_update_passes_its_mode_to_no_other_file() {
    tell(20_001_686, false);
}

#[test]
fn a_half_updated_game_is_not_taken_for_a_version_that_has_only_other_modes() {
    tell(20_002_053, false);
    tell(20_002_011, true);
}

#[test]
fn nor_is_it_taken_for_a_version_that_has_only_other_empty_folders() {
    tell(30_001_308, true);
    tell(30_002_146, false);
}

//! No block that is unverified reaches a server's copy or a saved patch, and what that makes possible.

use std::time::UNIX_EPOCH;

use super::*;
use crate::patch::shared_record::SharedRecord;
use crate::patch::spool::UNFINISHED_MAX;

const GENERATION: usize = 2048;
const BLOCK: [u8; 64] = [0xcd; 64];

fn both_kinds() -> [Published; 2] {
    [Published::file(noise(9000)), Published::folder(&[("data/pak", noise(9000))])]
}

/// The one file, under the game's present name.
fn pak(home: &Home, patch: &Published) -> PathBuf {
    let listed = patch.files.keys().next().unwrap();
    let partial = listed.to_str().unwrap().replace(GAME, "game.partial");
    home.path(if home.path(GAME).exists() { listed.clone() } else { partial.into() })
}

/// The state folder has seen the game match.
fn saved(patch: &Published) -> Home {
    let home = Home::new();
    home.get(patch, false, &mut || false).unwrap();
    home
}

fn spool_files(home: &Home) -> usize {
    let files = home.files().into_keys();
    files.filter(|path| path.to_str().unwrap().starts_with("state/repair.")).count()
}

fn decode(source: &Source, patch: &Published, generation: usize) {
    let bytes = patch.bytes.chunks(GENERATION).nth(generation).unwrap();
    source.repair.write((generation * GENERATION) as u64, bytes).unwrap();
}

#[test]
fn at_every_step_of_a_repair_each_generation_is_as_it_was_or_true() {
    let runs = [Home::get, Home::seed].into_iter().flat_map(|run| [(run, false), (run, true)]);
    for (run, is_asked_for) in runs {
        for patch in both_kinds() {
            let home = saved(&patch);
            for at in [5, 4100, 8990] {
                home.edit(pak(&home, &patch), at, b"rot", true);
            }
            let before = fs::read(pak(&home, &patch)).unwrap();
            let mut steps = 0;
            let mut look = || {
                let now = fs::read(pak(&home, &patch)).unwrap();
                for (at, now) in now[..9000].chunks(GENERATION).enumerate() {
                    let is_in = |all: &[u8]| all[at * GENERATION..].starts_with(now);
                    assert!(is_in(&before) || is_in(&patch.bytes), "step {steps}");
                }
                steps += 1;
                false
            };
            assert_eq!(run(&home, &patch, is_asked_for, &mut look).unwrap(), Ended::Whole);
            assert!(steps > 12 && home.holds(&patch) && spool_files(&home) == 0);
        }
    }
}

#[test]
fn a_lingering_player_writes_nothing() {
    let patch = Published::file(noise(9000));
    let home = saved(&patch);
    let (download, Found::Output(verified)) = home.open(&patch, false).unwrap() else {
        panic!("it was saved");
    };
    assert!(download.hand_over(verified).unwrap());
    assert!(download.lent.write(0, &BLOCK).is_err());
    assert!(download.lent.write(0, &patch.bytes[..GENERATION]).is_err());
    assert!(home.holds(&patch) && spool_files(&home) == 0);
}

#[test]
fn a_restart_finds_the_blocks_again_though_the_copy_is_whole_by_then() {
    let patch = Published::file(noise(9000));
    let home = saved(&patch);
    home.serve(&patch, "state", false).unwrap().0.repair.write(64, &BLOCK).unwrap();
    let (source, stored) = home.serve(&patch, "state", false).unwrap();
    let mut seen = [0; 192];
    source.repair.read(0, &mut seen).unwrap();
    assert_eq!(stored, Stored::Unknown);
    assert_eq!(seen[..], [&patch.bytes[..64], &BLOCK, &patch.bytes[128..192]].concat());
    assert!(home.holds(&patch) && source.tick(&[0], NEVER).unwrap().len() == 1);
}

#[test]
fn zeros_are_set_aside_though_the_server_restarts_in_its_repair() {
    for step in 0..5 {
        let patch = Published::folder(&[("a.ini", noise(99)), ("pak", noise(9000))]);
        let home = saved(&patch);
        home.edit("game/a.ini", 0, &[0; 99], true);
        assert_eq!(home.seed(&patch, false, &mut killed_at(step)).unwrap(), Ended::Killed);
        home.seed(&patch, false, &mut || false).unwrap();
        assert!(home.holds(&patch));
        assert_eq!(fs::read(home.path("game.set-aside/1/a.ini")).unwrap(), [0; 99]);
    }
}

/// Each mix of zeros is zeros, so one block can make a generation read as whole.
#[test]
fn a_generation_that_its_blocks_happen_to_complete_is_written_before_the_save() {
    let patch = Published::file(vec![0; 9000]);
    let home = saved(&patch);
    home.edit(GAME, 5, b"rot", true);
    let (download, _) = home.open(&patch, false).unwrap();
    download.lent.write(0, &[0; 64]).unwrap();
    assert!(matches!(download.save(NEVER, CLEAR), Ok(Attempt::Saved(_))) && home.holds(&patch));

    let home = saved(&patch);
    home.edit(GAME, 5, b"rot", true);
    let (source, _) = home.serve(&patch, "state", false).unwrap();
    source.repair.write(0, &[0; 64]).unwrap();
    assert!(matches!(source.save(NEVER), Ok(Attempt::Matched)) && home.holds(&patch));
}

#[test]
fn a_generation_that_rots_in_the_spool_is_not_written() {
    let patch = Published::file(noise(9000));
    let home = saved(&patch);
    home.edit(GAME, 5, b"rot", true);
    let rotten = fs::read(home.path(GAME)).unwrap();
    let (source, _) = home.serve(&patch, "state", false).unwrap();
    decode(&source, &patch, 0);
    home.edit(format!("state/repair.{:.16}.0", patch.manifest.id()), 5000, b"more rot", true);
    assert!(matches!(source.save(NEVER), Ok(Attempt::Damaged(it)) if it == [0]));
    assert!(fs::read(home.path(GAME)).unwrap() == rotten);
}

#[test]
fn the_spool_is_bounded_while_a_whole_patch_is_fetched_and_goes_with_its_patch() {
    let generations = 2 * UNFINISHED_MAX;
    let (home, patch) = (Home::new(), Published::file(noise(generations * GENERATION)));
    let (source, _) = home.serve(&patch, "state", true).unwrap();
    (0..generations).for_each(|it| source.repair.write((it * GENERATION) as u64, &BLOCK).unwrap());
    assert_eq!(spool_files(&home), UNFINISHED_MAX);
    (0..generations - 1).for_each(|generation| decode(&source, &patch, generation));
    assert_eq!(spool_files(&home), 1);
    drop(source);
    home.serve(&Published::file(noise(99)), "state", true).unwrap();
    assert_eq!(spool_files(&home), 0);
}

#[test]
fn two_running_servers_mend_one_copy_by_turns_and_still_tell_an_edit() {
    // Archives leave times of whole seconds, and then even a change time counts.
    for (patch, has_round_time) in
        [false, true].into_iter().flat_map(|it| both_kinds().map(|patch| (patch, it)))
    {
        let home = saved(&patch);
        if has_round_time {
            let file = File::options().write(true).open(pak(&home, &patch)).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(1 << 30)).unwrap();
        }
        let servers = ["first", "second"].map(|it| home.serve(&patch, it, false).unwrap().0);
        for at in [5, 2100, 4200] {
            home.edit(pak(&home, &patch), at, b"rot", true);
        }
        // Real rot would have left the change time alone.
        let rotten = servers[0].patch.file.version().unwrap().fingerprint;
        servers.iter().for_each(|it| it.repair.record(crate::state::Ownership::Left(rotten)));
        for (server, generation) in [(0, 0), (1, 1), (1, 0), (0, 2)] {
            servers[server].allow_repair().unwrap();
            decode(&servers[server], &patch, generation);
            servers[server].tick(&[], NEVER).unwrap();
        }
        assert!(home.holds(&patch));
        home.edit(pak(&home, &patch), 5, b"an edit", false);
        assert!(servers.iter().all(|it| matches!(it.allow_repair(), Err(Error::Mismatch(_)))));
    }
}

#[test]
fn a_server_that_starts_during_anothers_turn_gains_no_right_to_an_edited_copy() {
    let patch = Published::file(noise(9000));
    let home = saved(&patch);
    home.edit(GAME, 5, b"a newer build", false);
    let edited = fs::read(home.path(GAME)).unwrap();
    let shared = SharedRecord::beside(&home.path(GAME), patch.manifest.id());
    let turn = shared.turn_to_write().unwrap().unwrap();
    let (source, _) = home.serve(&patch, "state", false).unwrap();
    decode(&source, &patch, 0);
    source.tick(&[], NEVER).unwrap();
    drop(turn);
    assert!(matches!(source.tick(&[], NEVER), Err(Error::Mismatch(_))));
    assert!(fs::read(home.path(GAME)).unwrap() == edited);
}

/// With a block over its first generation, and one past its end.
#[test]
fn a_repair_that_an_earlier_program_was_killed_in_is_finished() {
    let patch = Published::file(noise(9000));
    let home = saved(&patch);
    let files = home.serve(&patch, "state", false).unwrap().0.patch.file.version().unwrap().files;
    home.edit(GAME, 0, &BLOCK, false);
    home.edit(GAME, 9024, &BLOCK, false);
    let path = home.path("state/file.json");
    let mut record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let claim = serde_json::json!({ "files": files, "generations": [0, 4], "spell": null });
    record["ownership"] = serde_json::json!({ "repairing": claim });
    fs::write(path, record.to_string()).unwrap();
    home.seed(&patch, false, &mut || false).unwrap();
    assert!(home.holds(&patch));
}

#[test]
#[cfg(target_os = "linux")]
fn a_copy_that_takes_no_writes_is_served_through_rot_up_to_a_limit() {
    use std::os::unix::fs::PermissionsExt;

    use crate::patch::repair::WAITING_MAX;
    let patch = Published::file(noise((WAITING_MAX + 1) * GENERATION));
    let home = saved(&patch);
    (0..=WAITING_MAX).for_each(|it| home.edit(GAME, (it * GENERATION) as u64, b"rot", true));
    fs::set_permissions(home.path(GAME), fs::Permissions::from_mode(0o444)).unwrap();
    heed_modes();
    let (source, _) = home.serve(&patch, "state", false).unwrap();
    source.allow_repair().unwrap();
    (0..WAITING_MAX).for_each(|generation| decode(&source, &patch, generation));
    drop(source);

    let (source, _) = home.serve(&patch, "state", false).unwrap();
    assert_eq!(source.patch.scan(NEVER, || Ok(())).unwrap().unwrap(), [WAITING_MAX as u32]);
    let last = WAITING_MAX * GENERATION;
    let refusal = source.repair.write(last as u64, &patch.bytes[last..]).unwrap_err();
    assert!(matches!(refusal.downcast(), Ok(Error::Unrepairable { .. })));
    drop(source);

    fs::set_permissions(home.path(GAME), fs::Permissions::from_mode(0o644)).unwrap();
    let (source, _) = home.serve(&patch, "state", false).unwrap();
    assert!(matches!(source.save(NEVER), Ok(Attempt::Matched)) && home.holds(&patch));
}

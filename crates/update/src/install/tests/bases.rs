//! Releases that build on the one before: what they add to the servers, and what players fetch.

use std::collections::HashSet;

use rand::RngExt;

use super::*;
use crate::Base;
use crate::format::DELTAS_MAX;

/// `has` tells which of the base's objects are at hand.
fn on_part_of(base: &Made, new: &Tree, has: impl Fn(u32) -> bool) -> Made {
    adjusted_on(base, new, has, |_| ())
}

pub(super) fn adjusted_on(
    base: &Made,
    new: &Tree,
    has: impl Fn(u32) -> bool,
    adjust: impl FnOnce(&mut Recipe),
) -> Made {
    let (folder, release) = (scratch(), base.release.clone());
    for (generation, object) in (0..).zip(release.manifest().objects()).filter(|it| has(it.0)) {
        let path = folder.path().join(object.path());
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, base.generation(generation)).unwrap();
    }
    release_on(Some(base), new, &[], 1, |recipe| {
        recipe.number = release.index().number + 1;
        recipe.version = recipe.number.to_string();
        recipe.base = Some(Base { release, folders: vec![folder.path().into()] });
        adjust(recipe);
    })
}

pub(super) fn on(base: &Made, new: &Tree) -> Made {
    on_part_of(base, new, |_| true)
}

fn game(pak: &[u8]) -> Tree {
    tree([("game", file(1, 300)), ("pak", Node::File(pak.into()))])
}

fn with_a_line(pak: &[u8], at: usize) -> Vec<u8> {
    [&pak[..at], b"one more line", &pak[at..]].concat()
}

/// Every chunk changes, as in a program that is linked anew, and yet a delta is small.
pub(super) fn relinked(pak: &[u8], first: usize) -> Vec<u8> {
    let mut pak = with_a_line(pak, 1000 * first);
    pak[first..].iter_mut().step_by(101).for_each(|byte| *byte = byte.wrapping_add(1));
    pak
}

fn added(base: &Made, next: &Made) -> usize {
    let old: HashSet<_> = base.release.manifest().objects().collect();
    next.release.manifest().objects().filter(|it| !old.contains(it)).map(|it| it.len as usize).sum()
}

/// The bytes of its only plan.
#[track_caller]
fn planned(run: &Run) -> usize {
    let plans = run.reports.iter().filter_map(|report| match report {
        Report::Planned { download_bytes, .. } => Some(*download_bytes as usize),
        _ => None,
    });
    let plans = Vec::from_iter(plans);
    assert!(plans.len() <= 1, "a step failed: {plans:?}");
    plans.iter().sum()
}

#[test]
fn a_line_that_shifts_a_pak_is_all_that_is_stored_and_fetched() {
    let pak = noise(2, 400 * PIECE);
    let (old, new) = (game(&pak), game(&with_a_line(&pak, 777)));
    let base = release(&old, &[]);
    let hotfix = on(&base, &new);
    assert!(added(&base, &hotfix) < pak.len() / 100);
    for (start, most) in [(old, 200), (Tree::new(), pak.len() + pak.len() / 100)] {
        let mut player = Player::with(&start);
        assert!(planned(&player.update(&hotfix).unwrap()) < most);
        player.assert_holds(&[&new]);
    }
}

#[test]
fn a_shifted_pak_of_an_unknown_version_is_not_fetched_whole() {
    let pak = noise(2, 400 * PIECE);
    let new = game(&with_a_line(&with_a_line(&pak, 300 * PIECE), 777));
    let mut player = Player::with(&game(&pak));
    assert!(planned(&player.update(&release(&new, &[])).unwrap()) < 8 * PIECE);
    player.assert_holds(&[&new]);
}

#[test]
fn a_player_three_releases_behind_fetches_three_deltas_even_to_rewrite_in_place() {
    let (mut code, assets) = (noise(2, 40 * PIECE), noise(3, 260 * PIECE));
    let build = |code: &[u8]| game(&[code, &assets].concat());
    let (old, mut deltas) = (build(&code), 0);
    let mut made = release(&old, &[]);
    for week in 1..=3 {
        code = relinked(&code, week);
        made = on(&made, &build(&code));
        deltas += made.release.chain_size(1) as usize;
    }
    assert!(deltas < code.len() / 4);
    for (disk_max, rewritten) in [(u64::MAX, 0), (200 * PIECE as u64, 1)] {
        let mut player = Player::with(&old);
        player.wishes.disk_max = disk_max;
        let run = player.update(&made).unwrap();
        assert_eq!((planned(&run), run.plan().1.len()), (deltas, rewritten));
        player.assert_holds(&[&build(&code)]);
    }
}

#[test]
fn the_whole_build_is_taken_where_the_deltas_add_up_to_more() {
    let version = |seed| game(&noise(seed, 20 * PIECE));
    let made = (3..6).fold(release(&version(2), &[]), |base, seed| on(&base, &version(seed)));
    let mut player = Player::with(&version(2));
    assert!(planned(&player.update(&made).unwrap()) <= 21 * PIECE);
    player.assert_holds(&[&version(5)]);
    assert!(made.release.manifest().layout().size() <= 42 * PIECE as u64, "dead deltas are listed");
}

#[test]
fn a_newcomer_fetches_little_of_old_versions_however_many_there_were() {
    let mut pak = noise(2, 60 * PIECE);
    let mut made = release(&game(&pak), &[]);
    for number in 0..2 * DELTAS_MAX {
        pak = with_a_line(&pak, number * 3700);
        made = on(&made, &game(&pak));
        assert!(made.release.chain_size(0) <= (pak.len() as u64 + 300) * 9 / 8);
    }
    assert_eq!(made.release.index().payloads.len(), 1 + DELTAS_MAX);
}

#[test]
fn a_delta_reads_nothing_of_a_base_that_the_studio_could_not_read() {
    let pak = [noise(2, 20 * PIECE), vec![0; 900], noise(3, 20 * PIECE)].concat();
    let (old, new) = (game(&pak), game(&relinked(&pak, 1)));
    let made = on_part_of(&release(&old, &[]), &new, |generation| generation % 8 > 3);
    let mut player = Player::with(&old);
    assert!(planned(&player.update(&made).unwrap()) < pak.len() * 3 / 4);
    player.assert_holds(&[&new]);
}

#[test]
fn what_was_staged_is_kept_though_a_hotfix_shifts_it_and_its_objects_are_gone() {
    let pak = noise(2, 400 * PIECE);
    let (base, new) = (release(&game(&pak), &[]), game(&with_a_line(&pak, 777)));
    for (made, tree) in [(base.clone(), game(&pak)), (on(&base, &new), new)] {
        let mut player = Player::with(&Tree::new());
        player.kill_at("installed.new");
        player.update(&base).unwrap_err();
        _ = fs::remove_dir_all(player.path(".patchswarm/download"));
        // Every other object has yet to come, so hardly a piece is whole.
        let (index, layout) = (base.release.index(), base.release.manifest().layout());
        let late =
            index.payloads[0].segments.iter().filter(|it| layout.generation_at(it.offset) % 2 == 1);
        let late: HashSet<_> = late.flat_map(|it| &it.makes).collect();
        let (mut staged, mut missing) = (pak.clone(), 0);
        for chunk in index.cuts.of(&index.build).filter(|it| late.contains(&it.chunk())) {
            staged[chunk.offset as usize..][..chunk.len as usize].fill(0);
            missing += chunk.len as usize;
        }
        fs::write(Disk::new(player.root()).unwrap().staged("pak"), staged).unwrap();
        assert!(planned(&player.update(&made).unwrap()) < missing + 4 * PIECE);
        player.assert_holds(&[&tree]);
    }
}

#[test]
fn a_download_keeps_the_objects_that_a_hotfix_lists() {
    let pak = noise(2, 400 * PIECE);
    let (base, new) = (release(&game(&pak), &[]), game(&with_a_line(&pak, 777)));
    let mut player = Player::with(&Tree::new());
    let stage = player.path(".patchswarm/stage");
    player.gate = Some(Box::new(move |_, path| match path.parent() == Some(&stage) {
        true => Err(io::Error::other("killed")),
        false => Ok(()),
    }));
    player.update(&base).unwrap_err();
    let run = player.update(&on(&base, &new)).unwrap();
    assert!(run.bytes < 4 * PIECE && planned(&run) == run.bytes);
    player.assert_holds(&[&new]);
}

#[test]
fn every_version_of_a_random_history_reaches_the_last_in_one_plan() {
    for seed in 0..12 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut paks = vec![noise(seed, 80 * PIECE)];
        let mut made = release(&game(&paks[0]), &[]);
        for number in 1..7 {
            let (last, at) = (&paks[number - 1], rng.random_range(0..40 * PIECE));
            paks.push(match rng.random_range(0..5) {
                0 => [
                    &last[..at],
                    &relinked(&last[at..][..5 * PIECE], number),
                    &last[at + 5 * PIECE..],
                ]
                .concat(),
                1 => [&last[at..], &last[..at]].concat(),
                2 => [&last[..at], &noise(rng.random(), 3 * PIECE), &last[at + PIECE..]].concat(),
                3 => [&last[..at + 3 * PIECE], &last[at..]].concat(),
                _ => paks[rng.random_range(0..number)].clone(),
            });
            made = on(&made, &game(&paks[number]));
        }
        for (old, disk_max) in paks.iter().flat_map(|it| [(it, u64::MAX), (it, 79 * PIECE as u64)])
        {
            let mut player = Player::with(&game(old));
            player.wishes.disk_max = disk_max;
            assert!(planned(&player.update(&made).unwrap()) < 20 * PIECE, "seed {seed}");
            player.assert_holds(&[&game(&paks[6])]);
        }
    }
}

//! What an update does with the stage and the download that an earlier one left.

use super::*;

fn with_pak(pak: Vec<u8>) -> Tree {
    tree([("pak", Node::File(pak))])
}

#[test]
fn what_was_staged_for_another_release_is_deleted_before_room_is_asked_for() {
    let staged = tree([("pak", file(1, 40 * PIECE)), ("season-2", file(2, 40 * PIECE))]);
    let mut player = Player::with(&Tree::new());
    player.kill_at("installed.new");
    player.update(&release(&staged, &[])).unwrap_err();
    assert_eq!(read_tree(&player.path(".patchswarm/stage")).len(), 2);

    player.wishes.disk_max = 0;
    let next = release(&with_pak(noise(3, 40 * PIECE)), &[]);
    assert!(matches!(player.refusal(&next), Error::NoSpace { .. }));
    assert!(read_tree(&player.path(".patchswarm/stage")).is_empty());
}

#[test]
fn writing_over_a_staged_file_needs_no_more_room() {
    let mut player = Player::with(&Tree::new());
    player.kill_at("installed.new");
    player.update(&release(&with_pak(noise(1, 40 * PIECE)), &[])).unwrap_err();

    let next = with_pak([noise(1, PIECE), noise(2, 39 * PIECE)].concat());
    player.wishes.disk_max = 5 * PIECE as u64;
    player.update(&release(&next, &[])).unwrap();
    player.assert_holds(&[&next]);
}

#[test]
fn what_was_fetched_for_one_plan_is_not_fetched_again_for_the_next() {
    let new: Tree = (0..6).map(|it| (format!("file-{it}"), file(it, 4 * PIECE))).collect();
    let (made, mut player) = (release(&new, &[]), Player::with(&new));
    let remove = |player: &Player, it| fs::remove_file(player.path(&format!("file-{it}"))).unwrap();
    [1, 2, 5].into_iter().for_each(|it| remove(&player, it));
    // It is all fetched, and none of it applied.
    let stage = player.path(".patchswarm/stage");
    player.gate = Some(Box::new(move |_, path| match path.parent() == Some(&stage) {
        true => Err(io::Error::other("killed")),
        false => Ok(()),
    }));
    player.update(&made).unwrap_err();

    // One file's generations now lie earlier in the download, and another's later.
    lay_out(player.root(), &tree([("file-1", new["file-1"].clone())]));
    [3, 4].into_iter().for_each(|it| remove(&player, it));
    let (index, layout) = (made.release.index(), made.release.manifest().layout());
    let generations_of = |files: &[usize]| {
        let chunks = index.cuts.of(&index.build).filter(|it| files.contains(&it.entry));
        let chunks = Vec::from_iter(chunks.map(|it| it.chunk()));
        let own = index.payloads[0]
            .segments
            .iter()
            .filter(|it| it.makes.iter().any(|it| chunks.contains(it)));
        std::collections::BTreeSet::from_iter(own.flat_map(|it| it.generations(layout)))
    };
    let unfetched = &generations_of(&[3, 4]) - &generations_of(&[1, 2, 5]);
    assert_eq!(player.update(&made).unwrap().generations, unfetched.len());
    player.assert_holds(&[&new]);
}

#[test]
fn a_whole_download_is_not_given_up_for_a_payload_that_has_become_cheaper() {
    let pak = noise(1, 200 * PIECE);
    let changed = [&pak[..50 * PIECE], &noise(2, 20 * PIECE), &pak[70 * PIECE..]].concat();
    let build = |pak, exe| tree([("pak", Node::File(pak)), ("game", file(exe, 3 * PIECE + 9))]);
    let (old, new) = (build(pak, 3), build(changed, 4));
    let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
    player.wishes.disk_max = 100 * PIECE as u64;
    player.kill_at("installed.new");
    player.update(&made).unwrap_err();

    let run = player.update(&made).unwrap();
    assert_eq!(run.plan(), (Some("v0"), &["pak".to_string()][..]));
    player.assert_holds(&[&new]);
}

#[test]
fn a_rewrite_whose_stage_was_cleaned_away_ends_with_the_networks_help() {
    let (old, new) = paks(200, 0);
    for place in ["unjudged/data", "stash", "position.new"] {
        let (made, mut player) = (release(&new, &[&old]), Player::with(&old));
        player.wishes.disk_max = 150 * PIECE as u64;
        player.kill_at(place);
        player.update(&made).unwrap_err();
        fs::remove_dir_all(player.path(".patchswarm/stage")).unwrap();

        player.wishes.disk_max = u64::MAX;
        player.update(&made).unwrap();
        player.assert_holds(&[&new]);
    }
}

#[test]
fn a_download_of_which_nothing_has_come_is_given_up_for_a_delta() {
    let (old, new) = paks(200, 0);
    let (made, mut player) = (release(&new, &[&old]), Player::with(&Tree::new()));
    player.is_offline = true;
    player.update(&made).unwrap_err();
    let disk = Disk::new(player.root()).unwrap();
    for object in Download::begun(&disk, made.release.manifest()).unwrap().unwrap().objects {
        let path = with_suffix(&Download::path_of(&disk, object), PARTIAL);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, vec![0; object.len as usize]).unwrap();
    }

    lay_out(player.root(), &old);
    player.is_offline = false;
    let run = player.update(&made).unwrap();
    assert!(run.plan().0 == Some("v0") && run.generations < 10, "{run:?}");
}

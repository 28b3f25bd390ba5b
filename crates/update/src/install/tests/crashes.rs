//! An update is killed, or loses power, before each of its writes, syncs and renames in turn.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rayon::prelude::*;

use super::power::Image;
use super::*;
use crate::install::state::{Start, State};
use crate::{installed, verify};

struct Case {
    old: Tree,
    new: Tree,
    made: Made,
    /// Files of the player's at listed paths, which must end up set aside.
    edited: Tree,
    disk_max: u64,
    /// Whether an earlier update has left a record.
    is_recorded: bool,
    sight: Sight,
    /// Hashes of the disks that have been resumed from. Most crashes leave one of these again.
    tried: Mutex<HashSet<u64>>,
}

impl Case {
    fn new((old, new): (Tree, Tree), disk_max: u64) -> Self {
        let made = release(&new, &[&old]);
        Self {
            old,
            new,
            made,
            edited: Tree::new(),
            disk_max,
            is_recorded: false,
            sight: Sight::All,
            tried: Mutex::default(),
        }
    }

    fn player(&self) -> Player {
        let mut player = Player::with(&self.old);
        if self.is_recorded {
            player.update(&release(&self.old, &[])).unwrap();
        }
        lay_out(player.root(), &saves());
        lay_out(player.root(), &self.edited);
        (player.wishes.disk_max, player.sight) = (self.disk_max, self.sight);
        player
    }

    /// Runs an update that may make only so many changes. Returns what each kind of crash leaves,
    /// and whether the update had ended.
    fn crash(&self, mut player: Player, changes: usize) -> (Vec<Player>, bool) {
        let (image, left) = (Arc::new(Mutex::new(Image::default())), AtomicUsize::new(changes));
        image.lock().unwrap().sync_all(player.root());
        let (synced, download) = (image.clone(), player.path(".patchswarm/download"));
        player.gate = Some(Box::new(move |change, path| {
            let one_fewer = |left: usize| left.checked_sub(1);
            left.fetch_update(Ordering::SeqCst, Ordering::SeqCst, one_fewer)
                .map_err(|_| io::Error::other("killed"))?;
            synced.lock().unwrap().follow_with_download(change, path, &download);
            Ok(())
        }));
        let has_ended = match player.update(&self.made) {
            Err(error) if !error.to_string().contains("killed") => panic!("{error}"),
            result => result.is_ok(),
        };
        assert!(!has_ended || player.condition() == Some(Condition::Ready));
        let is_new = |tree: &Tree| {
            let hash = BuildHasherDefault::<DefaultHasher>::default()
                .hash_one((timeless(tree), has_ended));
            self.tried.lock().unwrap().insert(hash)
        };
        let survivor = |tree: Tree| {
            let survivor =
                Player { wishes: player.wishes.clone(), sight: self.sight, ..Player::with(&tree) };
            self.assert_is_sound(&survivor, has_ended);
            survivor
        };
        let cuts = image.lock().unwrap().cuts(player.root());
        (cuts.into_iter().filter(is_new).map(survivor).collect(), has_ended)
    }

    /// Promises 1f and 1g.
    fn assert_is_sound(&self, player: &Player, has_ended: bool) {
        let (found, saves, aside) = (read_tree(player.root()), saves(), player.set_aside());
        for (path, node) in &found {
            let versions = [&self.old, &self.new, &self.edited, &saves];
            assert!(versions.iter().any(|tree| tree.get(path) == Some(node)), "{path} is neither");
        }
        assert!(saves.iter().all(|(path, node)| found.get(path) == Some(node)), "a save is lost");
        for (path, node) in &self.edited {
            assert!([found.get(path), aside.get(path)].contains(&Some(node)), "{path} is lost");
        }
        let record = player.called_whole();
        let is_new =
            record.as_ref().is_some_and(|it| it.release == self.made.release.manifest().id());
        assert!(is_new || !has_ended, "it ended before its record was synced");
        if is_new || verify(&self.made.release, player.root()).unwrap().is_empty() {
            let is_there = |(path, node): (&String, &Node)| found.get(path) == Some(node);
            assert!(self.new.iter().all(is_there), "half an update is said to be ready");
        }
        if is_new {
            player.assert_holds(&[&self.new, &saves]);
        } else if record.is_some() {
            player.assert_holds(&[&self.old, &saves, &self.edited]);
        }
    }

    /// Crashes before every change, and has each survivor `resume`. Returns how many there are.
    fn sweep(&self, resume: impl Fn(Player, usize) + Sync) -> usize {
        let (mut player, count) = (self.player(), Arc::new(AtomicUsize::new(0)));
        let counter = count.clone();
        player.gate = Some(Box::new(move |_, _| Ok(_ = counter.fetch_add(1, Ordering::SeqCst))));
        player.update(&self.made).unwrap();
        let count = count.load(Ordering::SeqCst);
        (0..=count).into_par_iter().for_each(|changes| {
            let (survivors, has_ended) = self.crash(self.player(), changes);
            assert_eq!(has_ended, changes == count);
            survivors.into_iter().for_each(|survivor| resume(survivor, changes));
        });
        count
    }

    fn finish(&self, mut player: Player) {
        player.update(&self.made).unwrap();
        self.assert_is_sound(&player, true);
    }

    /// Once a pak has left its path, the network is not needed: the release may have been withdrawn.
    fn finish_in_place(&self, mut player: Player) {
        let is_withdrawn = !player.path("data/pak").exists();
        player.is_offline = is_withdrawn;
        player.update(&Made { is_withdrawn, ..self.made.clone() }).unwrap();
        self.assert_is_sound(&player, true);
    }
}

/// Without the files' times in the record, which differ from one run to the next.
pub(super) fn timeless(tree: &Tree) -> Tree {
    let mut tree = tree.clone();
    for (_, node) in tree.iter_mut().filter(|(path, _)| path.starts_with(".patchswarm/installed")) {
        // It follows a hash and a heading.
        if let Node::File(bytes) = node
            && let Some(Ok(mut record)) = bytes.get(65..).map(postcard::from_bytes::<Record>)
        {
            let held = match &mut record.state {
                State::Holds(held) => Some(held),
                State::Committing(it) => {
                    if let Start::Held(held) = &mut it.from {
                        Some(held)
                    } else {
                        None
                    }
                }
                State::Unrecorded(_) => None,
            };
            held.into_iter()
                .flat_map(|it| &mut it.times)
                .flatten()
                .for_each(|it| *it = Duration::ZERO);
            *bytes = postcard::to_stdvec(&record).unwrap();
        }
    }
    tree
}

fn in_place(growth: isize) -> Case {
    Case::new(paks(100, growth), 100 * PIECE as u64)
}

#[test]
fn a_staged_update_resumes_from_every_change() {
    for is_recorded in [false, true] {
        let edited = tree([("link-like", file(50, 9)), ("maps", file(51, 9))]);
        let (mut old, new) = versions();
        old.insert("link-like".into(), file(52, 9));
        // An edit at a path that no release has had may be a save, and would stay in its place.
        let made = release_as(&new, &[&old], 1, |it| it.earlier = Some(release(&old, &[]).release));
        let case = Case { edited, is_recorded, made, ..Case::new((old, new), u64::MAX) };
        assert!(case.sweep(|player, _| case.finish(player)) > 80);
    }
}

#[test]
fn a_new_install_of_many_files_resumes_from_every_change() {
    let new = (0..70).map(|number| (format!("file-{number}"), file(number, 30))).collect();
    let case = Case::new((Tree::new(), new), u64::MAX);
    case.sweep(|player, _| case.finish(player));
}

#[test]
fn swapped_halves_are_rewritten_in_place_from_every_change_without_the_network() {
    for growth in [3000, -9000] {
        let case = Case { is_recorded: growth > 0, ..in_place(growth) };
        assert_eq!(case.player().update(&case.made).unwrap().plan().1, ["data/pak"]);
        assert!(case.sweep(|player, _| case.finish_in_place(player)) > 300);
    }
}

#[test]
fn a_rewrite_through_two_deltas_is_finished_from_every_change_without_the_network() {
    let build =
        |code: &[u8]| tree([("data/pak", Node::File([&noise(3, 60 * PIECE), code].concat()))]);
    let code = noise(2, 3 * PIECE);
    let between = bases::relinked(&code, 1);
    let (old, new) = (build(&code), build(&bases::relinked(&between, 2)));
    let made = bases::on(&bases::on(&release(&old, &[]), &build(&between)), &new);
    let case = Case { made, ..Case::new((old, new), 30 * PIECE as u64) };
    let run = case.player().update(&case.made).unwrap();
    assert_eq!((run.generations, run.plan().1.len()), (2, 1));
    case.sweep(|player, _| case.finish_in_place(player));
}

#[test]
fn a_withdrawal_keeps_a_release_out_wherever_a_crash_has_left_the_game_untouched() {
    for (case, is_recorded) in [(in_place(0), true), (Case::new(versions(), u64::MAX), false)] {
        let case = Case { is_recorded, ..case };
        let on_record = |player: &Player| {
            let record = installed(player.root()).unwrap();
            record.map(|it| (it.release, it.pinned, it.condition == Condition::HalfUpdated))
        };
        let before = (read_tree(case.player().root()), on_record(&case.player()));
        case.sweep(|mut player, _| {
            // A cut may leave the pak under both names, and that counts as its having left.
            let is_taken = Disk::new(player.root()).unwrap().staged("data/pak").exists();
            if read_tree(player.root()) == before.0 && !is_taken {
                let error = player.refusal(&Made { is_withdrawn: true, ..case.made.clone() });
                assert!(error.to_string().contains("withdrawn"), "{error}");
                assert_eq!(on_record(&player), before.1);
            }
        });
    }
}

#[test]
fn after_any_crash_a_withdrawn_release_is_finished_or_kept_out_altogether() {
    let edited = tree([("link-like", file(50, 9)), ("maps", file(51, 9))]);
    let (mut old, new) = versions();
    old.insert("link-like".into(), file(52, 9));
    for edited in [Tree::new(), edited] {
        let case = Case::new((old.clone(), new.clone()), u64::MAX);
        let case = Case { edited, is_recorded: true, ..case };
        let before = read_tree(case.player().root());
        case.sweep(|mut player, _| {
            let result = player.update(&Made { is_withdrawn: true, ..case.made.clone() });
            case.assert_is_sound(&player, result.is_ok());
            let record = installed(player.root()).unwrap().unwrap();
            if record.release != case.made.release.manifest().id() {
                let is_old = |(path, node)| before.get(&path) == Some(&node);
                assert!(read_tree(player.root()).into_iter().all(is_old));
            }
        });
    }
}

#[test]
fn a_pak_that_is_shortened_to_see_whether_it_is_mapped_is_whole_again_after_any_crash() {
    let case = Case { sight: Sight::AllButMappings, ..in_place(0) };
    case.sweep(|player, _| case.finish_in_place(player));
}

#[test]
fn an_install_that_was_copied_with_its_record_is_synced_before_it_is_called_ready() {
    let (old, new) = versions();
    for wanted in [&old, &new] {
        let (made, mut player) = (release(&old, &[]), Player::with(&old));
        player.update(&made).unwrap();
        let made = if *wanted == old { made } else { release(&new, &[&old]) };
        // Nothing of it has reached this disk.
        let image = Arc::new(Mutex::new(Image::default()));
        let synced = image.clone();
        player.gate = Some(Box::new(move |change, path| {
            synced.lock().unwrap().follow(change, path);
            Ok(())
        }));
        player.update(&made).unwrap();
        for left in image.lock().unwrap().cuts(player.root()) {
            let survivor = Player::with(&left);
            survivor.assert_holds(&[wanted]);
            assert!(survivor.called_whole().is_some());
        }
    }
}

#[test]
fn many_files_are_saved_even_on_a_disk_that_ignores_a_sync_of_all_of_it() {
    let new: Tree = (0..100).map(|number| (number.to_string(), file(number, 9))).collect();
    let (mut player, image) = (Player::with(&Tree::new()), Arc::new(Mutex::new(Image::default())));
    let synced = image.clone();
    player.gate = Some(Box::new(move |change, path| {
        synced.lock().unwrap().follow(change, path);
        Ok(())
    }));
    player.update(&release(&new, &[])).unwrap();
    for left in image.lock().unwrap().cuts(player.root()) {
        Player::with(&left).assert_holds(&[&new]);
    }
}

#[test]
fn a_second_crash_while_resuming_does_no_harm() {
    let case = in_place(-9000);
    case.sweep(|player, changes| {
        if changes % 5 == 0 {
            let (survivors, _) = case.crash(player, changes * 7 % 61);
            survivors.into_iter().for_each(|survivor| case.finish_in_place(survivor));
        }
    });
}

#[test]
fn the_next_release_takes_over_from_every_change() {
    for case in [in_place(0), Case::new(versions(), u64::MAX)] {
        let mut newer = case.new.clone();
        newer.retain(|path, _| !path.contains("twin"));
        newer.insert("bonus".into(), file(60, 100));
        let next = release(&newer, &[&case.old, &case.new]);
        case.sweep(|mut player, _| {
            assert!(player.update(&next).unwrap().bytes <= 5 * PIECE, "it fetched the pak again");
            player.assert_holds(&[&newer, &saves()]);
        });
    }
}

#[test]
fn an_encrypted_delta_is_rewritten_in_place_from_every_change_without_the_network() {
    let (old, new) = paks(40, 0);
    let made = release_as(&new, &[&old], 1, sealed::seal);
    let case = Case { made, ..Case::new((old, new), 40 * PIECE as u64) };
    assert_eq!(case.player().update(&case.made).unwrap().plan().1, ["data/pak"]);
    case.sweep(|player, _| case.finish_in_place(player));
}

//! Sealed releases: what they show, and what a pre-load fetches.

use patchswarm_trust::{Change, ChangeId, Digest, Draft, Statement, UnlockKey, Unlocking};

use super::bases::{adjusted_on, on};
use super::parts::{game, in_parts, only};
use super::*;
use crate::format::Prints;

pub(super) fn seal(recipe: &mut Recipe) {
    recipe.seal = Some(UnlockKey([recipe.number as u8; 32]));
}

impl Made {
    /// As players see it before the key is out.
    pub(super) fn locked(&self) -> Self {
        let release = Release::maybe_sealed(self.release.manifest().clone(), None).unwrap();
        Self { release, ..self.clone() }
    }

    /// As they see it once the game's ledger says that the key came out at this Unix time.
    pub(super) fn unlocked_at(&self, at_ms: u64) -> Self {
        let (manifest, key) = (self.release.manifest(), self.release.key().unwrap());
        let mut draft = Draft::new(manifest.game().unwrap().clone(), ChangeId([1; 16]));
        draft.set_unlock(manifest.id(), Unlocking { key, at_ms });
        let (manifest, _) = manifest.with_ledger(&draft.sign(&identity(1), at_ms).unwrap());
        Self { release: Release::new(manifest).unwrap(), ..self.clone() }
    }

    fn unlocked(&self) -> Self {
        let (manifest, key) = (self.release.manifest(), self.release.key().unwrap());
        let statement = Statement::issue(manifest, &identity(1), Change::notice(1, &key));
        Self {
            release: Release::new(manifest.amended(&statement).unwrap()).unwrap(),
            ..self.clone()
        }
    }

    fn shows(&self, secret: &[u8]) -> bool {
        let manifest = self.release.manifest();
        let index = zstd::decode_all(manifest.index().unwrap()).unwrap();
        let public = [&manifest.to_bytes(), &index, &*self.payloads];
        public.iter().any(|bytes| bytes.windows(secret.len()).any(|it| it == secret))
    }
}

#[test]
fn nothing_public_has_a_files_name_its_bytes_or_a_hash_of_them() {
    let secret = noise(1, 700);
    let new = tree([("the-butler-did-it", Node::File(secret.clone()))]);
    let secrets = [&b"the-butler"[..], &secret[..16], &Digest::of(&secret).0];
    let (open, sealed) = (release(&new, &[]), release_as(&new, &[], 1, seal));
    let fix = adjusted_on(&sealed, &new, |_| true, seal);
    assert!(secrets.iter().all(|it| open.shows(it) && !sealed.shows(it) && !fix.shows(it)));
    let Prints { contents, shape, .. } = Prints::of(&open.release.index().build);
    assert!([contents, shape].iter().all(|it| !sealed.shows(&it.0) && !fix.shows(&it.0)));
    let [second, third] = [2, 3].map(|seed| tree([("the-butler-did-it", file(seed, 700))]));
    let last = adjusted_on(&adjusted_on(&sealed, &second, |_| true, seal), &third, |_| true, seal);
    assert!(!last.shows(&contents.0) && !last.shows(&shape.0));
    assert!(sealed.payloads != release_as(&new, &[], 1, seal).payloads);

    let manifest = sealed.release.manifest();
    assert!(matches!(Release::new(manifest.clone()), Err(Error::Sealed(_))));
    assert!(Release::maybe_sealed(manifest.clone(), Some(UnlockKey([0; 32]))).unwrap().is_sealed());

    let next = |earlier: &Made| {
        release_as(&game(0, 1), &[], 1, |it| it.earlier = Some(earlier.release.clone()))
    };
    assert!(!next(&sealed).shows(secrets[0]) && next(&sealed.unlocked()).shows(secrets[0]));
}

#[test]
fn a_preload_fetches_what_the_update_would_and_the_update_then_nothing() {
    let builds = [0, 1, 2, 3].map(|version| game(version, 20));
    let first = release_as(&builds[0], &[], 1, in_parts);
    let second = on(&first, &builds[1]);
    let based = adjusted_on(&second, &builds[2], |_| true, seal);
    let from_folders = release_as(&builds[2], &[&builds[0], &builds[1]], 1, |recipe| {
        recipe.number = 12;
        in_parts(recipe);
        seal(recipe);
    });
    for (sealed, parts) in
        [(&based, "linux"), (&based, "windows,linux,hd"), (&from_folders, "windows,hd")]
    {
        let later = on(&sealed.unlocked(), &builds[3]);
        for had in [None, Some(&first), Some(&second)] {
            let [mut early, mut late] = [(); 2].map(|()| {
                let mut player = Player::with(&Tree::new());
                had.inspect(|had| _ = player.choose(parts, had).unwrap());
                player
            });
            let before = read_tree(early.root());
            let preloaded = early.choose(parts, &sealed.locked()).unwrap().bytes;
            early.assert_holds(&[&before]);
            assert_eq!(early.condition(), had.map(|_| Condition::Ready));
            assert_eq!(preloaded, late.choose(parts, sealed).unwrap().bytes);
            assert_eq!(preloaded < 20 * PIECE, had.is_some());
            assert_eq!(early.update(&sealed.unlocked()).unwrap().bytes, 0);
            early.assert_holds(&[&only(&builds[2], parts)]);
            assert!(!early.path(".patchswarm/download").exists());
            assert_eq!(crate::verify(&sealed.locked().release, early.root()).unwrap(), []);
            assert!(early.update(&later).unwrap().bytes < 10 * PIECE);
            early.assert_holds(&[&only(&builds[3], parts)]);
        }
    }
}

#[test]
fn a_preload_finds_its_delta_though_the_pieces_have_another_length() {
    let ([old, new], mut player) = ([0, 1].map(|it| game(it, 20)), Player::with(&Tree::new()));
    player.update(&release_as(&old, &[], 1, |it| it.block_len = Some(128))).unwrap();
    let sealed = release_as(&new, &[&old], 1, seal);
    assert!(player.update(&sealed.locked()).unwrap().bytes < 10 * PIECE);
    assert_eq!(player.update(&sealed).unwrap().bytes, 0);
}

#[test]
fn a_preload_outlasts_a_hotfix_and_a_newcomer_reads_its_objects_by_a_later_release() {
    let with_notes = |version, seed| {
        game(version, 20).into_iter().chain(tree([("zz", file(seed, 9))])).collect()
    };
    let (first, mut player) = (release(&with_notes(0, 1), &[]), Player::with(&Tree::new()));
    let sealed = adjusted_on(&first, &with_notes(1, 2), |_| true, seal);
    player.update(&first).unwrap();
    player.update(&sealed.locked()).unwrap();
    player.update(&first).unwrap();
    let mut fixed: Tree = with_notes(0, 1);
    fixed.insert("fix".into(), file(9, 9));
    player.update(&on(&first, &fixed)).unwrap();
    for made in [sealed.locked(), sealed.unlocked()] {
        assert_eq!(player.update(&made).unwrap().bytes, 0);
    }

    let (later, mut newcomer) =
        (on(&sealed.unlocked(), &with_notes(1, 3)), Player::with(&Tree::new()));
    assert!(later.release.index().payloads[0].segments.iter().any(|it| it.key.is_some()));
    newcomer.update(&later).unwrap();
    newcomer.assert_holds(&[&with_notes(1, 3)]);
}

#[test]
fn a_copy_with_no_record_preloads_a_delta_and_a_part_that_is_added_comes_whole() {
    let [old, new] = [0, 1].map(|it| game(it, 20));
    let first = release_as(&old, &[], 1, in_parts);
    let sealed = adjusted_on(&first, &new, |_| true, seal);
    let (mut copy, mut adding) = (Player::with(&old), Player::with(&Tree::new()));
    assert!(copy.choose("linux,hd", &sealed.locked()).unwrap().bytes < 10 * PIECE);
    adding.choose("linux", &first).unwrap();
    assert!(adding.choose("linux,hd", &sealed.locked()).unwrap().bytes < 30 * PIECE);
    for mut player in [copy, adding] {
        assert_eq!(player.update(&sealed).unwrap().bytes, 0);
        player.assert_holds(&[&only(&new, "linux,hd")]);
    }
}

#[test]
fn no_change_to_a_sealed_index_causes_a_panic_or_opens_another_build() {
    let [old, new] = [0, 1].map(|it| game(it, 1));
    let sealed = adjusted_on(&release_as(&old, &[], 1, in_parts), &new, |_| true, seal).release;
    let (manifest, player) = (sealed.manifest(), Player::with(&old));
    let (bytes, objects) =
        (zstd::decode_all(manifest.index().unwrap()).unwrap(), Vec::from_iter(manifest.objects()));
    for at in 0..500 {
        let mut bytes = bytes.clone();
        bytes[at] ^= 1 << (at % 8);
        let (index, terms) = (zstd::bulk::compress(&bytes, 1).unwrap(), manifest.terms().clone());
        let signed =
            Manifest::sign_objects(&objects, &index, [0; 16], 64, terms, &identity(1)).unwrap();
        let Ok(locked) = Release::maybe_sealed(signed.clone(), None) else { continue };
        let all = locked.numbers(&crate::Parts::All);
        crate::install::cost(&locked, (&all, &player.wishes), player.root(), &Pace::unwatched())
            .unwrap();
        let opened = Release::maybe_sealed(signed, sealed.key()).unwrap();
        assert!(opened.is_sealed() || opened.index() == sealed.index());
    }
}

/// The next peer resumes such objects, but one that is short of disk would not count them.
#[test]
fn the_unlock_keeps_a_preloads_unfinished_objects_unless_the_disk_is_short() {
    let new = tree([("pak", file(1, 60 * PIECE))]);
    let sealed = release_as(&new, &[], 1, seal);
    let mut disk_max = u64::MAX;
    for is_kept in [true, false] {
        let mut player = Player::with(&Tree::new());
        player.update(&sealed.locked()).unwrap();
        fs::remove_dir_all(player.path(".patchswarm/download/objects")).unwrap();
        let unfinished =
            Vec::from_iter(sealed.release.manifest().objects().step_by(4).map(|object| {
                let whole = player.path(&format!(".patchswarm/download/objects/{}", object.path()));
                fs::create_dir_all(whole.parent().unwrap()).unwrap();
                fs::write(whole.with_extension("partial"), vec![1; object.len as usize]).unwrap();
                whole.with_extension("partial")
            }));
        (player.is_offline, player.wishes.disk_max) = (true, disk_max);
        assert!(!matches!(player.update(&sealed.unlocked()), Ok(_) | Err(Error::NoSpace { .. })));
        assert!(unfinished.iter().all(|it| it.exists() == is_kept), "with {disk_max} bytes");

        player.is_offline = false;
        for report in player.update(&sealed.unlocked()).unwrap().reports {
            if let Report::Planned { disk_bytes, .. } = report {
                disk_max = disk_bytes - 20 * PIECE as u64;
            }
        }
        player.assert_holds(&[&new]);
    }
}

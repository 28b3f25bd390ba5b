//! What a state folder keeps of the patches that ran in it before this one.
//!
//! Any of them may run again, as a pre-load does after a hotfix, or a release after a rollback.

use std::cmp::Reverse;
use std::io;

use patchswarm_protocol::wire::Contact;
use patchswarm_trust::PatchId;

use super::{LABELS, Labelled, RESUME, RESUME_SYNCED, Resume, State, for_patch, read_labelled};
use crate::files::{self, Place};

/// A game keeps the notes and labels of so many releases besides the one that runs.
const NOTES_KEPT: usize = 8;

/// Puts the last patch's notes and labels under its own name, and takes out this one's labels.
pub(super) fn change_over(folder: &Place, own: PatchId) -> io::Result<()> {
    park_others(folder, own)?;
    rename(folder, &for_patch(LABELS, own), LABELS)
}

pub(super) fn park_others(folder: &Place, own: PatchId) -> io::Result<()> {
    // The newer comes last, and replaces the older.
    for name in [RESUME_SYNCED, RESUME] {
        if let Some(patch) = patch_of(folder, name).filter(|&it| it != own) {
            rename(folder, LABELS, &for_patch(LABELS, patch))?;
            rename(folder, name, &for_patch(RESUME, patch))?;
        }
    }
    Ok(())
}

/// Gives the labels this patch's name if they are its own, so that they can go where it goes.
pub(super) fn name_labels(folder: &Place, own: PatchId) -> io::Result<()> {
    match [RESUME, RESUME_SYNCED].into_iter().find_map(|it| patch_of(folder, it)) == Some(own) {
        true => rename(folder, LABELS, &for_patch(LABELS, own)),
        false => Ok(()),
    }
}

fn patch_of(folder: &Place, note: &str) -> Option<PatchId> {
    read_labelled::<Resume>(folder, note).map(|it| it.patch)
}

fn rename(folder: &Place, from: &str, to: &str) -> io::Result<()> {
    files::if_present(folder.join(from).replace(&folder.join(to))).map(drop)
}

impl State {
    /// Those of the last other release that knew any. They follow the same channel, and so serve this one too.
    pub(crate) fn seeders_of_other_releases(&self) -> Vec<Contact> {
        let seeders = |it: Labelled<Resume>| {
            Vec::from_iter(it.content.contacts.into_iter().filter(|it| it.seeder))
        };
        self.parked().into_iter().map(seeders).find(|it| !it.is_empty()).unwrap_or_default()
    }

    /// Their proofs, lists of culprits and statements stay, so that no rollback undoes an expulsion.
    pub(crate) fn forget_old_releases(&self) -> io::Result<()> {
        for Labelled { patch, .. } in self.parked().into_iter().skip(NOTES_KEPT) {
            let named = |name| self.folder.join(for_patch(name, patch));
            let is_blank = files::read_own(named("culprits"))
                .is_ok_and(|it| it.iter().flatten().all(|&byte| byte == 0));
            // The note goes last, so that the next run finishes this.
            for name in is_blank.then_some("culprits").into_iter().chain([LABELS, RESUME]) {
                files::remove_if_present(&named(name))?;
            }
        }
        Ok(())
    }

    /// The other patches' notes, the latest first.
    fn parked(&self) -> Vec<Labelled<Resume>> {
        let names = files::children(&self.folder).unwrap_or_default();
        let mut names = Vec::from_iter(
            names
                .iter()
                .filter_map(|it| it.file_name()?.to_str())
                .filter(|it| it.starts_with(RESUME)),
        );
        names.sort_by_cached_key(|it| {
            Reverse(self.folder.join(it).metadata().and_then(|it| it.modified()).ok())
        });
        let read = |name: &str| {
            read_labelled::<Resume>(&self.folder, name)
                .filter(|it| it.patch != self.manifest.id() && name == for_patch(RESUME, it.patch))
        };
        names.into_iter().filter_map(read).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::path::Path;
    use std::time::{Duration, SystemTime};

    use patchswarm_protocol::wire::Address;
    use patchswarm_trust::{Identity, Layout, Manifest, PeerId, Terms};

    use super::*;

    fn open(folder: &Path, release: u8) -> State {
        let identity = Identity::from_bytes(&[1; 32]);
        let (layout, terms) = (Layout::new(1, 64).unwrap(), Terms::example(identity.id()));
        State::open(folder, &Manifest::publish(&[release][..], layout, terms, &identity).unwrap())
            .unwrap()
    }

    fn contact(name: u8, seeder: bool) -> Contact {
        Contact { peer: PeerId([name; 32]), address: Address { direct: None, home: None }, seeder }
    }

    /// Leaves labels, a proof and a note, and returns the proof's place.
    fn run(folder: &Path, release: u8) -> Place {
        let state = open(folder, release);
        state.forget_old_releases().unwrap();
        fs::write(&*state.labels(), [release]).unwrap();
        state.evidence().unwrap();
        let proof =
            state.folder.join("evidence").join(format!("x.{:.16}.proof", state.manifest.id()));
        fs::write(&*proof, "").unwrap();
        let contacts = vec![contact(release, true), contact(99, false)];
        state.keep_resume(&Resume::new(contacts, Duration::ZERO, 0)).unwrap();
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000 + u64::from(release));
        File::options().write(true).open(folder.join(RESUME)).unwrap().set_modified(time).unwrap();
        proof
    }

    #[test]
    fn a_stopped_download_finds_its_labels_after_another_release_has_run() {
        let folder = tempfile::tempdir().unwrap();
        (1..=2).for_each(|it| _ = run(folder.path(), it));
        assert_eq!(fs::read(&*open(folder.path(), 1).labels()).unwrap(), [1]);
    }

    #[test]
    fn a_new_release_knows_the_seeders_of_the_last() {
        let folder = tempfile::tempdir().unwrap();
        (1..=2).for_each(|it| _ = run(folder.path(), it));
        assert_eq!(open(folder.path(), 3).seeders_of_other_releases(), [contact(2, true)]);
    }

    #[test]
    fn only_the_last_releases_keep_their_labels_and_all_their_proofs() {
        let folder = tempfile::tempdir().unwrap();
        let proofs = Vec::from_iter((1..=12).map(|it| run(folder.path(), it)));
        assert!(proofs.iter().all(|it| it.exists()));
        let is_parked = |it: &&std::path::PathBuf| it.to_string_lossy().contains("labels.");
        assert_eq!(
            files::children(folder.path()).unwrap().iter().filter(is_parked).count(),
            NOTES_KEPT
        );
    }

    #[test]
    #[should_panic(expected = "known issue: every release's proofs stay")]
    fn the_proofs_of_old_releases_do_not_pile_up() {
        let folder = tempfile::tempdir().unwrap();
        let proofs = Vec::from_iter((1..=50).map(|it| run(folder.path(), it)));
        assert!(!proofs[0].exists(), "known issue: every release's proofs stay");
    }
}

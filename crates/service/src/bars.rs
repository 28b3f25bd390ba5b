//! The list of seeders by which a server's own peers go, and so the accounts that they turn away.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use patchswarm_runtime::{Controls, WatchedFile, seeder_list_location};
use patchswarm_trust::{Digest, SeederList};

use crate::lock;
use crate::note::Note;

pub(crate) struct Bars {
    controls: Controls,
    /// The last list that has changed who is barred, so that a restart lets nobody in while the CDN is down.
    pub(crate) note: Note,
    /// Of the present list's bans. Held while the list is replaced.
    digest: Mutex<Digest>,
}

/// Reads the published list beside whichever channel it is given.
#[derive(Default)]
pub(crate) struct ListReader(Option<(PathBuf, WatchedFile)>);

impl Bars {
    /// To be called before any peer starts. The peers check whose list it is.
    pub(crate) fn recall(folder: &Path, controls: &Controls) -> Self {
        let note = Note::new(folder.join("list"));
        let noted =
            note.read().inspect_err(|error| tracing::warn!(%error, "the last bans are not known"));
        let list = noted.ok().flatten().and_then(|it| SeederList::from_bytes(&it).ok());
        let list = list.filter(SeederList::bars_any).map(Arc::new);
        let digest = digest_of(list.as_ref().map_or(&[], |it| it.barred())).into();
        list.into_iter().for_each(|it| controls.set_seeders(it));
        Self { controls: controls.clone(), note, digest }
    }

    /// Tells one set of bans from another.
    pub(crate) fn digest(&self) -> Digest {
        *lock(&self.digest)
    }

    /// For a list that the service has made of its latest rules.
    pub(crate) fn take(&self, list: Arc<SeederList>) {
        self.take_if(list, |_| true);
    }

    /// For a list from the web, where a cache may have an earlier one. `latest` is the digest that the service has last
    /// named. A list that frees an account is taken only on that word, or if it bars another.
    pub(crate) fn offer(&self, list: Arc<SeederList>, latest: Option<Digest>) {
        let offered = list.clone();
        self.take_if(list, |held| {
            let Some(ours) = self.controls.seeders() else { return true };
            let has_all = |one: &SeederList, of: &SeederList| {
                of.barred().iter().all(|it| one.barred().binary_search(it).is_ok())
            };
            has_all(&offered, &ours)
                || latest == Some(digest_of(offered.barred()))
                || (latest != Some(held) && !has_all(&ours, &offered))
        });
    }

    fn take_if(&self, list: Arc<SeederList>, is_better: impl FnOnce(Digest) -> bool) {
        let mut digest = lock(&self.digest);
        if self.controls.seeders().as_ref() != Some(&list) && is_better(*digest) {
            if std::mem::replace(&mut *digest, digest_of(list.barred())) != *digest {
                self.note.set(list.to_bytes());
            }
            self.controls.set_seeders(list);
        }
    }
}

impl ListReader {
    pub(crate) fn read(&mut self, channel: &Path, controls: &Controls) -> Option<Arc<SeederList>> {
        self.0.take_if(|(beside, _)| beside != channel);
        let open = || (channel.into(), WatchedFile::new(&seeder_list_location(channel)));
        let sighting = self.0.get_or_insert_with(open).1.read(controls).ok()?;
        SeederList::from_bytes(&sighting.bytes).ok().map(Arc::new)
    }
}

fn digest_of(barred: &[[u8; 8]]) -> Digest {
    Digest::of(barred.as_flattened())
}

#[cfg(test)]
mod tests {
    use patchswarm_trust::Identity;

    use super::*;

    fn barring(accounts: &[u8]) -> Arc<SeederList> {
        let barred = accounts.iter().map(|&it| [it; 8]).collect();
        crate::list::sign(Vec::new(), barred, &Identity::from_bytes(&[1; 32])).unwrap().into()
    }

    #[test]
    fn neither_a_caches_earlier_list_nor_a_restart_frees_an_account() {
        let (folder, controls) = (tempfile::tempdir().unwrap(), Controls::default());
        let bars = Bars::recall(folder.path(), &controls);
        let latest = |accounts| Some(digest_of(barring(accounts).barred()));
        for (offered, latest, held) in [
            (&[1_u8, 2][..], None, &[1_u8, 2][..]),
            (&[1], None, &[1, 2]),
            (&[1, 9], latest(&[1, 2]), &[1, 2]),
            (&[1, 2, 3], latest(&[1, 2]), &[1, 2, 3]),
            (&[3], latest(&[3]), &[3]),
            (&[4], None, &[4]),
        ] {
            bars.offer(barring(offered), latest);
            assert_eq!(controls.seeders(), Some(barring(held)));
        }
        bars.note.save().unwrap();
        let restarted = Controls::default();
        assert_eq!(Bars::recall(folder.path(), &restarted).digest(), bars.digest());
        assert_eq!(restarted.seeders(), Some(barring(&[4])));
    }
}

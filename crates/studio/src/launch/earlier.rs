//! What the studio's earlier launches and its ledger say of the keys that a new launch takes over.

use std::path::{Path, PathBuf};

use patchswarm_runtime::files;
use patchswarm_trust::{Game, Identity, Ledger, Manifest, Origin, PeerId};

use crate::Error;
use crate::folders::{FolderList, Folders, LedgerCopy, Wanted};
use crate::given::{Channel, Located, with_its_game};
use crate::paths::{
    PATCH_MANIFEST, folder_of, manifest_at, manifest_in, public_manifest, read_if_file,
    reissued_beside,
};

/// Where a launch's keys and base come from.
pub(crate) struct Sources<'a> {
    /// The folder of `--keys`, or else that of `--publisher-key`.
    pub(crate) keys: Option<&'a Path>,
    pub(crate) publisher_key: Option<&'a Path>,
    /// The base's manifest, and the channel by which that was named.
    pub(crate) base: Option<&'a Located>,
    pub(crate) channel: Option<&'a Channel>,
}

/// The folders around a launch's keys, and the manifests and ledgers in them.
pub(crate) struct Earlier {
    /// The launch in the folder of keys, under its amendments. A job may have been given the keys alone.
    pub(crate) own: Option<Manifest>,
    /// The base, under its amendments.
    pub(crate) base: Option<Manifest>,
    /// The game to which the keys have belonged so far.
    folders: Folders,
}

impl Sources<'_> {
    /// The copies of the game of this key and product. Nothing is locked, since `release` changes no ledger.
    pub(crate) fn open(
        &self,
        key: PeerId,
        product: &str,
        release: Option<Located>,
    ) -> Result<Folders, Error> {
        let of_the_publisher =
            self.publisher_key.filter(|it| files::is_file(it).unwrap_or(true)).map(folder_of);
        let keys = Vec::from_iter(self.keys.into_iter().chain(of_the_publisher.as_deref()));
        let named =
            self.channel.map(|it| &it.location).into_iter().chain(self.base.map(|it| &it.location));
        let named = Vec::from_iter(named.map(PathBuf::as_path));
        let open = |releases| {
            let channels = Vec::from_iter(self.channel.cloned());
            let wanted = Wanted {
                keys: vec![key],
                product: product.into(),
                channels,
                releases,
                at_any_cost: false,
            };
            Folders::open(FolderList::around(&keys, &named)?, wanted)
        };
        match open(release.into_iter().chain(self.base.cloned()).collect()) {
            // A damaged statement is no reason not to release.
            Err(Error::Runtime(patchswarm_runtime::Error::Statement { .. })) => open(Vec::new()),
            opened => opened,
        }
    }
}

impl Earlier {
    pub(crate) fn read(sources: &Sources, publisher: PeerId, product: &str) -> Result<Self, Error> {
        let mut own = None;
        if let Some(keys) = sources.keys
            && let Some(manifest) = manifest_in(keys)?
        {
            let location = if manifest.index().is_some() {
                public_manifest(keys)
            } else {
                keys.join(PATCH_MANIFEST)
            };
            own = with_its_game(manifest).ok().map(|manifest| Located { manifest, location });
        }
        let last =
            own.as_ref().or(sources.base).map(|it| (it.manifest.publisher(), it.game().product()));
        let (key, product) = last.unwrap_or((publisher, product));
        let folders = sources.open(key, product, own.clone())?;
        let amended = |release: &Located| folders.amended(&release.manifest);
        let own = own.map(successor);
        Ok(Self { own: own.as_ref().map(amended), base: sources.base.map(amended), folders })
    }

    pub(crate) fn ledger(&self) -> Option<&Ledger> {
        self.folders.latest()
    }

    /// Every folder that may hold a secret or a note of an earlier release.
    pub(crate) fn folders(&self) -> Vec<PathBuf> {
        self.folders.list().paths()
    }

    /// The game's other releases that stand, under their amendments, the last made first.
    pub(crate) fn relatives(&self) -> Vec<Manifest> {
        let releases = self.folders.copies().filter_map(LedgerCopy::release);
        releases
            .map(|it| self.folders.amended(&it.manifest))
            .filter(|it| it.withdrawal().is_none())
            .collect()
    }

    /// The origins that the ledger and the base list, in that order.
    pub(crate) fn known_origins(&self) -> Vec<Origin> {
        let roster = self.ledger().into_iter().flat_map(|it| it.keys().running_origins());
        roster.chain(self.base.iter().flat_map(|it| it.terms().origins.clone())).collect()
    }

    /// Whether the keys have served a release from before ledgers, whose publisher may be able to work them out.
    pub(crate) fn publisher_before_ledgers(&self) -> Option<PeerId> {
        let last = self.own.as_ref().or(self.base.as_ref())?;
        (last.index().is_some() && last.terms().game.is_none()).then(|| last.publisher())
    }

    /// Fails if the key in this file may have changed since it was written. Any 64 digits are some key.
    ///
    /// `listed` is the key that the manifest beside it has in that role. With none, the file must have a check, or
    /// the ledger or another release must name its key.
    pub(crate) fn ensure_intact(
        &self,
        path: &Path,
        key: &Identity,
        listed: Option<PeerId>,
    ) -> Result<(), Error> {
        if let Some(listed) = listed {
            return if listed == key.id() {
                Ok(())
            } else {
                Err(Error::KeyHasChanged(path.into()))
            };
        }
        // A pipe cannot be read again.
        let Some(text) = read_if_file(path)?.map(|it| files::text(&it).to_lowercase()) else {
            return Ok(());
        };
        let checked = key.to_checked_text();
        // `patchswarm identity` writes the public key into a second file.
        let spare = read_if_file(&path.with_file_name("identity-spare.key")).ok().flatten();
        let is_intact = text.contains(checked.trim_end())
            || spare.is_some_and(|it| files::text(&it).contains(&key.id().to_string()))
            || self.names(key.id());
        let check =
            checked.trim_end().strip_prefix(key.to_text().trim_end()).unwrap_or_default().into();
        is_intact.then_some(()).ok_or_else(|| Error::UncheckedKey {
            path: path.into(),
            key: key.id(),
            check,
        })
    }

    fn names(&self, key: PeerId) -> bool {
        let in_manifest = |it: &Manifest| {
            it.publisher() == key || it.terms().admission == key || it.origin_index(&key).is_some()
        };
        let in_ledger = |it: &Ledger| {
            it.keys().admission == Some(key) || it.keys().origins.iter().any(|it| it.key == key)
        };
        self.folders.copies().any(|copy| {
            copy.games().any(|it: &Game| it.has_owner(key))
                || copy.ledger().is_some_and(in_ledger)
                || copy.release().is_some_and(|it| in_manifest(&it.manifest))
        }) || self.own.iter().chain(&self.base).any(in_manifest)
    }
}

/// The release as `revoke` has last signed it, which names the keys that its folder now holds.
fn successor(mut own: Located) -> Located {
    let mut seen = vec![own.manifest.id()];
    while let Ok(Some(next)) = manifest_at(&reissued_beside(&own.location, own.manifest.id()))
        && next.file_hash() == own.manifest.file_hash()
        && next.publisher() == own.manifest.publisher()
        && !seen.contains(&next.id())
    {
        seen.push(next.id());
        own.manifest = next;
    }
    own
}

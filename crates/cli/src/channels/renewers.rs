//! Which key may renew a channel.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use patchswarm_runtime::Error;
use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Channel, Identity, Lineage, PeerId};

use crate::failure::Failure;
use crate::studio::{folders_around, if_sound, unless_barred};

/// What a promotion's command line says of it.
pub(super) struct Choice<'a> {
    pub(super) named: Option<&'a Path>,
    pub(super) publisher_key: &'a Path,
}

impl Choice<'_> {
    /// Whether a new channel goes on with the key that was `noted` for its path. That may be a lost site's, or one
    /// that was chosen for another site alone.
    pub(super) fn may_inherit(&self, noted: PeerId) -> Result<bool, Error> {
        if self.named.is_some() || is_replaced(noted, self.publisher_key)? {
            return Ok(false);
        }
        self.made_unasked()?.into_iter().try_fold(false, |may, usual| {
            Ok(may || usual == noted || is_replaced(usual, self.publisher_key)?)
        })
    }

    fn made_unasked(&self) -> Result<Vec<PeerId>, Error> {
        let mut made = Vec::new();
        for folder in folders_around(&self.publisher_key.with_file_name(""))? {
            made.extend(unless_barred(if_sound(files::read_key(&folder.join("renewal.key"))))?);
        }
        Ok(made.iter().map(Identity::id).collect())
    }

    /// Of the keys that the game's channels use, the only one, or the only one that `promote` has made unasked.
    fn usual_renewer(&self, mut used: BTreeSet<PeerId>) -> Result<PeerId, Failure> {
        if used.len() > 1 {
            let made = self.made_unasked()?;
            used.retain(|key| made.contains(key));
        }
        used.pop_first().filter(|_| used.is_empty()).ok_or(Failure::WhichRenewer)
    }

    /// Whoever has stolen a publisher's key may have the renewal key that lay beside it, so that one is
    /// retired with it.
    ///
    /// The channel has had one `so_far` unless it is new, or gets a new publisher. Also returns the secret and its
    /// path, if that is yet to be written.
    pub(super) fn settle(
        &self,
        so_far: Option<PeerId>,
        (old, neighbours): (Option<&Channel>, &[Channel]),
        lineage: &Lineage,
    ) -> Result<(PeerId, Option<(PathBuf, Identity)>), Failure> {
        let path = match (self.named, so_far) {
            (Some(path), _) => path.into(),
            (None, Some(renewer)) => return Ok((renewer, None)),
            (None, None) => self.publisher_key.with_file_name("renewal.key"),
        };
        let found = match files::read_key(&path) {
            Err(Error::NoKeyOrTicketFile(_)) => None,
            key => Some(key?.id()),
        };
        // One key renews all of a game's channels. A file that none of them uses may have been replaced.
        let siblings = || {
            neighbours.iter().filter(|it| it.publisher() == lineage.present()).map(Channel::grant)
        };
        if self.named.is_none()
            && siblings().all(|it| Some(it.renewer) != found)
            && siblings().next().is_some()
        {
            return Ok((self.usual_renewer(siblings().map(|it| it.renewer).collect())?, None));
        }
        let Some(found) = found else {
            let key = Identity::generate(&mut rand::rng());
            return Ok((key.id(), Some((path, key))));
        };
        if self.named.is_none()
            && siblings().next().is_none()
            && is_replaced(found, self.publisher_key)?
        {
            return Err(Failure::ReplacedRenewer(path));
        }
        let mut retired = old.into_iter().chain(neighbours).filter(|it| is_retired(it, lineage));
        match self.named.is_none() && retired.any(|it| it.grant().renewer == found) {
            true => Err(Failure::RetiredRenewer(path)),
            false => Ok((found, None)),
        }
    }
}

/// Notes beside the publisher's key that this renewal key has been replaced, so that no new channel takes it unasked.
pub(super) fn note_replaced(renewer: PeerId, publisher_key: &Path) {
    let path = publisher_key.with_file_name(name(renewer));
    if let Err(error) = files::write_durably(path, &[], Readers::Anyone) {
        tracing::warn!(%error, "a channel that is begun in another folder may take the old renewal key");
    }
}

fn is_replaced(renewer: PeerId, publisher_key: &Path) -> Result<bool, Error> {
    let folders = folders_around(&publisher_key.with_file_name(""))?;
    folders
        .iter()
        .try_fold(false, |is_noted, it| Ok(is_noted || files::exists(&it.join(name(renewer)))?))
}

fn name(renewer: PeerId) -> String {
    format!("{renewer:.16}.replaced")
}

/// Whether a key that has been handed over has signed this channel.
pub(super) fn is_retired(channel: &Channel, by: &Lineage) -> bool {
    let product = &channel.grant().product;
    by.handovers(product).any(|it| it.ends(product, channel.lineage()))
}

//! The keys that a promotion changes: the owner's, by a handover, and the renewal key.

use std::path::PathBuf;

use patchswarm_runtime::files::{self, Readers};
use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChangeId, Copies, Draft, GrantedKey, Identity, KeyRole};

use super::{Advice, PromoteOptions};
use crate::KeyError;
use crate::folders::{Folders, LedgerCopy};
use crate::given::{Given, shown};
use crate::{Error, placing};

/// Signs the handover of the game from `previous` to `next`, unless that has been done.
///
/// The old key may have been stolen. The new ledger therefore rests only on the copies beside the two keys, and
/// believes nothing that only a site or an origin shows.
pub(super) fn hand_over(
    folders: &mut Folders,
    previous: &Identity,
    next: &Identity,
    given: &Given,
    options: &PromoteOptions,
) -> Result<(), Error> {
    if previous.id() == next.id() {
        return Err(Error::NoHandover(options.previous_key.clone().unwrap_or_default()));
    } else if folders.game().has_owner(next.id()) && folders.game().has_retired(previous.id()) {
        return Ok(());
    }
    let trusted =
        Vec::from_iter(folders.copies_beside_the_keys().filter_map(LedgerCopy::ledger).cloned());
    // Earlier handovers are signed by later keys, which the thief of this one cannot have forged.
    let owned =
        folders.copies().flat_map(LedgerCopy::games).filter(|it| it.owner() == previous.id());
    let first = patchswarm_trust::Game::new(previous.id(), folders.game().product());
    let game = trusted.iter().map(|it| it.game()).chain(owned).max_by_key(|it| it.owners().count());
    let copies =
        Copies { game: game.unwrap_or(&first), signer: previous.id(), stored: &trusted, held: &[] };
    let mut draft = Draft::merging(copies, ChangeId::random(&mut rand::rng()));
    if let Given::Channel(source) = given
        && draft.channel(&source.name).is_none_or(|it| it.live != source.live().ok())
    {
        return Err(Error::NotOurChoice(shown(&source.location)));
    }
    for release in folders.copies_beside_the_keys().filter_map(LedgerCopy::release) {
        draft.import_statements(&release.manifest);
    }
    let owner = draft.game().clone();
    draft.hand_over(previous, next.id())?;
    let shown = folders.copies().filter_map(LedgerCopy::ledger);
    shown.filter(|it| owner.continues(it.game())).for_each(|it| draft.overrule(it));
    folders.hand_over(draft.sign(next, unix_ms())?);
    Ok(())
}

/// What a promotion has done about the renewal key.
#[derive(Default)]
pub(super) struct Renewer {
    /// The key's file, once this promotion has made it.
    pub(super) made: Option<PathBuf>,
    unwritten: Option<(PathBuf, Identity)>,
    has_replaced_another: bool,
}

impl Renewer {
    /// A game keeps its renewal keys unless one is named. A game with none gets `renewal.key` beside its own key.
    pub(super) fn choose(draft: &mut Draft, options: &PromoteOptions) -> Result<Self, Error> {
        let present = Vec::from_iter(draft.keys().with_role(KeyRole::Renew));
        let path = match &options.renewal_key {
            Some(path) => path.clone(),
            None if present.is_empty() => options.publisher_key.with_file_name("renewal.key"),
            None => return Ok(Self::default()),
        };
        let (id, unwritten) = match files::exists(&path)? {
            true => (files::read_key(&path)?.id(), None),
            false => {
                let key = Identity::generate(&mut rand::rng());
                (key.id(), Some((path.clone(), key)))
            }
        };
        if draft.is_stopped(id) {
            return Err(Error::Key(KeyError::RetiredRenewer(path)));
        }
        let replaced = Vec::from_iter(present.into_iter().filter(|it| *it != id));
        replaced.iter().for_each(|it| draft.revoke(*it));
        let grant = GrantedKey { name: placing::RENEWER.into(), role: KeyRole::Renew };
        draft.keys_mut().grants.entry(id).or_insert(grant);
        let has_replaced_another = !replaced.is_empty() || options.previous_key.is_some();
        Ok(Self { made: None, unwritten, has_replaced_another })
    }

    pub(super) fn write_secret(&mut self) -> Result<(), Error> {
        if let Some((path, key)) = self.unwritten.take() {
            files::write_new(&path, key.to_checked_text().as_bytes(), Readers::OwnerOnly)?;
            self.made = Some(path);
        }
        Ok(())
    }

    pub(super) fn advice(&self) -> Option<Advice> {
        match self.has_replaced_another {
            true => Some(Advice::ReplaceRenewalKey),
            false => self.made.as_ref().map(|_| Advice::GiveRenewalKey),
        }
    }
}

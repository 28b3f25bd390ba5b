//! `promote MANIFEST --channel FILE`, for a game whose ledger names a store.

use std::time::Duration;

use patchswarm_runtime::{file_name_of, files, unix_ms};
use patchswarm_store::Address;
use patchswarm_trust::{ChangeId, Draft, Hint, Identity};
use patchswarm_update::Release;

use super::{PromoteOptions, Promotion};
use crate::change::{Origins, Outcome};
use crate::folders::Written;
use crate::named::{Destination, NamedError, NamedStore, Promoting, channel_file, unlock_key};
use crate::{Error, placing, roster, site};

/// Copies the release into the store unless that has it, and makes it live there once an origin serves it.
pub(super) fn promote(
    mut store: NamedStore,
    release: &Release,
    source: &site::Source,
    options: &PromoteOptions,
    key: &Identity,
) -> Result<Promotion, Error> {
    if options.url.is_some() || options.renewal_key.is_some() {
        return Err(NamedError::NotForAStore.into());
    }
    let (manifest, ledger) = (release.manifest(), store.ledger()?);
    let channel = channel_file(&file_name_of(&options.channel))?;
    store.ensure_channel_is_free(&ledger, &channel)?;
    let release = &Release::maybe_sealed(manifest.clone(), Some(unlock_key(key, manifest.salt())))?;
    let previous = options.previous_key.as_deref().map(files::read_key).transpose()?;
    let enter = |draft: &mut Draft| {
        previous.iter().try_for_each(|it| crate::named::hand_over(draft, it, key))?;
        placing::ensure_stands(draft, manifest.id())?;
        if draft.release(manifest.id()).is_none() {
            if manifest.publisher() != draft.game().owner() {
                return Err(Error::NotThePublisher(options.publisher_key.clone()));
            }
            // Only a push puts objects in folders, and `prune` counts on a pushed release never coming back.
            if (0..manifest.layout().generations()).any(|it| !manifest.object_folder(it).is_empty())
            {
                return Err(NamedError::Pruned.into());
            }
            crate::derived::enter_new(draft, std::slice::from_ref(manifest), source.outs)?;
            placing::enter(draft, release, unix_ms());
            roster::take(draft, manifest);
        }
        Ok(())
    };
    // Whatever would keep the ledger from being signed must show before the release is published.
    let mut trial = Draft::after(&ledger, ChangeId::random(&mut rand::rng()));
    enter(&mut trial)?;
    trial.sign(key, unix_ms())?;
    if !store.has_release(&ledger, manifest.id())? {
        let Address::Folder(folder) = store.settings().address() else {
            return Err(NamedError::NotInTheBucket.into());
        };
        site::copy(source, &folder, release.is_sealed() && ledger.unlock(manifest.id()).is_none())?;
    }
    let inherited = ledger.channel(&channel).and_then(|it| it.valid_ms).map(Duration::from_millis);
    store.prefer_validity(options.valid.or(inherited));
    let destination = Destination {
        channel: channel.clone(),
        earlier: options.earlier,
        wait: options.wait,
        percent: 100,
    };
    let promoting = Promoting {
        release,
        destination: &destination,
        losses: &options.losses,
        signer: key,
        push: None,
        is_handover: previous.is_some(),
    };
    let promoted = promoting.run(&mut store, &mut Origins::default(), &enter)?;

    let served = promoted.ledger.channel(&channel).into_iter().flat_map(|it| it.served());
    Ok(Promotion {
        release: Release::maybe_sealed(manifest.with_confirmed_ledger(&promoted.ledger).0, None)?,
        hints: served
            .map(|patch| Hint { patch, location: Hint::default_location(patch) })
            .collect(),
        channel,
        secret: None,
        written: Written { store: Some(store.address()), ..Written::default() },
        pending: promoted
            .receipts
            .into_iter()
            .filter(|it| it.outcome != Outcome::Receipt)
            .collect(),
        advice: Vec::new(),
        failure: None,
        ledger: promoted.ledger,
    })
}

//! `grant`: a key for a build machine, so that the owner's can stay offline.

use std::path::Path;

use patchswarm_runtime::files::{self, Readers};
use patchswarm_trust::{Draft, GrantedKey, Identity, KeyRole, LedgerError, PeerId};

use crate::KeyError;
use crate::change::{Delivery, Request, change};
use crate::error::{Error, NamedError};
use crate::origin_keys::draw;
use crate::paths::ensure_local;
use crate::store::NamedStore;
use crate::subject::ensure_owns;

/// Lets the key in the file `out` push, promote and roll back. The key is made unless the file exists.
pub fn grant(
    store: &mut NamedStore,
    name: &str,
    out: &Path,
    owner: &Identity,
) -> Result<PeerId, Error> {
    ensure_local(out)?;
    if store.holds(out) {
        return Err(NamedError::KeyInStore(out.into()).into());
    }
    let found = files::exists(out)?.then(|| files::read_key(out)).transpose()?;
    let (mut is_written, key) = (found.is_some(), found.unwrap_or_else(draw));
    let changed = change(store, &Request::new(owner, Delivery::AtOnce), |draft, _| {
        ensure_owns(draft, owner)?;
        enter(draft, name, key.id(), out)?;
        // The secret is written before the ledger names it, and only once that can be signed.
        draft.clone().sign(owner, patchswarm_runtime::unix_ms())?;
        if !std::mem::replace(&mut is_written, true) {
            files::write_new(out, key.to_checked_text().as_bytes(), Readers::OwnerOnly)?;
        }
        Ok(())
    })?;
    changed.unpublished.map_or(Ok(key.id()), |it| Err(NamedError::Unpublished(it.into()).into()))
}

fn enter(draft: &mut Draft, name: &str, key: PeerId, file: &Path) -> Result<(), Error> {
    let (keys, grant) = (draft.keys(), GrantedKey { name: name.into(), role: KeyRole::Push });
    let has_another_job = draft.game().has_owner(key)
        || keys.has_server_key(key)
        || keys.grants.get(&key).is_some_and(|it| *it != grant);
    let mut others = keys.grants.iter().filter(|(id, _)| **id != key && !keys.has_ended(**id));
    if name.parse::<PeerId>().is_ok() {
        return Err(LedgerError::Name(name.into()).into());
    } else if has_another_job || draft.is_stopped(key) {
        return Err(Error::Key(KeyError::UsedKey(file.into())));
    } else if let Some((holder, _)) = others.find(|(_, it)| it.name == name) {
        return Err(Error::Key(match draft.is_stopped(*holder) {
            true => KeyError::StillRevoking(name.into()),
            false => KeyError::GrantTaken(name.into()),
        }));
    }
    let keys = draft.keys_mut();
    keys.grants.retain(|id, it| it.role != KeyRole::Ended || !keys.revoked.contains(id));
    keys.grants.insert(key, grant);
    Ok(())
}

//! `end-channel`: takes every release off a channel, so that servers drop them and no push builds on them.
//!
//! The entry stays in the ledger, and its file in the store. A file that was no longer written would go on naming the
//! last release to whoever still follows it.

use patchswarm_trust::Identity;

use super::{NamedError, NamedStore, channel_file};
use crate::Error;
use crate::change::{Delivery, Request, change};

/// Ends a channel, which a later promotion begins again. Running it again is safe.
pub fn end_channel(store: &mut NamedStore, channel: &str, signer: &Identity) -> Result<(), Error> {
    let (file, request) = (channel_file(channel)?, Request::new(signer, Delivery::AtOnce));
    let mut changed = change(store, &request, |draft, _| {
        let state = draft.channel(&file).ok_or_else(|| NamedError::NothingLive(channel.into()))?;
        if !state.has_ended {
            draft.set_channel(&file, state.ended(draft.turn()));
        }
        Ok(())
    })?;
    let unpublished =
        changed.unpublished.take().map(|it| NamedError::Unpublished(it.into()).into());
    unpublished.or_else(|| changed.lack_of_receipts()).map_or(Ok(()), Err)
}

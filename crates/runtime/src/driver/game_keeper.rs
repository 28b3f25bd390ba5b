//! Ties a server's node to the [keeper](crate::GameKeeper) of its game.

use std::future::pending;

use patchswarm_protocol::Input;
use patchswarm_protocol::statements::Heard;
use patchswarm_trust::{Ledger, Manifest, PatchId};
use tokio::sync::watch;

use crate::GameKeeper;
use crate::keeper::KeeperView;

/// Does nothing for a peer that has no keeper.
pub(super) struct KeeperLink(Option<(GameKeeper, watch::Receiver<KeeperView>)>);

impl KeeperLink {
    pub(super) fn new(keeper: Option<GameKeeper>) -> Self {
        Self(keeper.map(|keeper| (keeper.clone(), keeper.watch())))
    }

    /// Call this after a turn's inputs are gathered. Whatever has come since the keeper gave a receipt is then
    /// stamped by the ledger of that receipt, or a later one.
    pub(super) fn put_news_first(
        &mut self,
        releases: impl Iterator<Item = PatchId>,
        inputs: &mut Vec<Input>,
    ) {
        if let Some((_, view)) = &mut self.0
            && view.has_changed().unwrap_or_default()
        {
            let KeeperView { memory, is_sure } = view.borrow_and_update().clone();
            let tell =
                |it| Input::StatementsOf(it, Heard::Keeper { memory: memory.clone(), is_sure });
            inputs.splice(..0, releases.map(tell));
        }
    }

    /// For a release that has just joined.
    pub(super) fn repeat_the_news(&mut self) {
        self.0.iter_mut().for_each(|(_, view)| view.mark_changed());
    }

    /// Waits for news. Safe to cancel.
    pub(super) async fn changed(&mut self) {
        let Some((_, view)) = &mut self.0 else { return pending().await };
        view.changed().await.ok();
        view.mark_changed();
    }

    pub(super) fn offer(&self, ledger: &Ledger, is_trusted: bool) {
        self.0.iter().for_each(|(keeper, _)| keeper.offer(ledger, is_trusted));
    }

    pub(super) fn keep_withdrawal_of(&self, manifest: &Manifest) {
        self.0.iter().for_each(|(keeper, _)| keeper.keep_withdrawal_of(manifest));
    }
}

//! Asking the site, the origins and the store's direct URL for a later ledger, all at once.
//!
//! A stale copy of a channel has the same bytes as it had while it was the latest, so no one source can show that.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_runtime::{self as runtime, ChannelCopy, Controls, Manifest};

use crate::install::POLL;
use crate::origins;
use crate::release::loader_for;

/// Outlasts a dial, and the tries at a web server. An error or a withdrawal may be waiting to be told.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(5);

/// One dial, which is what `status` gives the origins.
pub(super) const BRIEF_SILENCE_MAX: Duration = Duration::from_millis(3500);

/// Who is asked.
#[derive(Clone, Copy)]
pub(super) enum Reach {
    Site,
    Everyone,
}

type Source = fn(&runtime::Options, &Controls) -> Option<Manifest>;

/// The `peer`'s manifest under the first later ledger that comes.
pub(super) fn later_ledger(
    peer: &runtime::Options,
    reach: Reach,
    silence_max: Duration,
    controls: &Controls,
) -> Option<Manifest> {
    peer.manifest.followed()?;
    let sources: &[Source] = match reach {
        Reach::Site => &[by_the_site],
        Reach::Everyone => &[by_the_site, by_the_origins, by_the_store],
    };
    let (own, since, (sender, answers)) = (&Controls::default(), Instant::now(), mpsc::channel());
    controls.copy_all_but_a_cancel_to(own);
    thread::scope(|scope| {
        for source in sources {
            let sender = sender.clone();
            let ask = move || sender.send(source(peer, own)).ok();
            if let Err(error) =
                thread::Builder::new().name("sources".into()).spawn_scoped(scope, ask)
            {
                tracing::warn!(%error, "one source of the channel is not asked");
            }
        }
        drop(sender);
        let news = loop {
            match answers.recv_timeout(POLL) {
                Ok(Some(heard)) if heard.ledger() != peer.manifest.ledger() => break Some(heard),
                Err(RecvTimeoutError::Disconnected) => break None,
                _ if controls.is_stopped() || since.elapsed() > silence_max => break None,
                _ => {}
            }
        };
        own.stop();
        news
    })
}

pub(super) fn read_the_site(manifest: &Manifest, controls: &Controls) -> Option<ChannelCopy> {
    loader_for(manifest, controls).channel(&manifest.followed()?.location).ok()
}

fn by_the_site(peer: &runtime::Options, controls: &Controls) -> Option<Manifest> {
    Some(peer.manifest.with_ledger(read_the_site(&peer.manifest, controls)?.ledger()).0)
}

fn by_the_store(peer: &runtime::Options, controls: &Controls) -> Option<Manifest> {
    let manifest = &peer.manifest;
    let stored = loader_for(manifest, controls).stored_ledger(manifest.ledger()?)?;
    Some(manifest.with_ledger(&stored).0)
}

/// Only a question crosses a fork, but one about a withdrawn release ends before anybody is called.
fn by_the_origins(peer: &runtime::Options, controls: &Controls) -> Option<Manifest> {
    let manifest = runtime::amended_manifest(&peer.state, &peer.manifest).ok()?;
    let origins = Some(&manifest.terms().origins).filter(|it| !it.is_empty())?;
    match manifest.withdrawal() {
        Some(_) => runtime::exchange_unless_stopped(&manifest, origins, controls)
            .ok()
            .map(|it| it.manifest),
        None => origins::ask_whatever_is_named(peer, controls).ok(),
    }
}

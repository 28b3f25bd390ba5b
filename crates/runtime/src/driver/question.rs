//! A player asks the origins, and the peers that it knows of, whether its patch is withdrawn.

use std::net::SocketAddr;

use patchswarm_protocol::wire::Contact;
use patchswarm_trust::{Manifest, Origin};

use super::addresses::former_place;
use super::calls::Patience;
use super::exchange::Exchange;
use super::links::base_config;
use crate::location::ASKING_MAX;
use crate::state::remembered_contacts;
use crate::{Error, Options};

/// How many of the neighbours that it remembers a player asks, besides the origins.
const NEIGHBOURS_ASKED: usize = 16;

#[derive(Clone)]
pub(crate) struct Question {
    manifest: Manifest,
    neighbours: Vec<Origin>,
    from: Option<SocketAddr>,
    patience: Patience,
}

impl Question {
    pub(crate) fn new(manifest: &Manifest, options: &Options) -> Self {
        Self {
            manifest: manifest.clone(),
            neighbours: known_peers(options),
            // On any port, since a peer of ours may be serving on the one that is named.
            from: options.listen.map(|listen| SocketAddr::new(listen.ip(), 0)),
            patience: Patience::players(ASKING_MAX, options.limits.up),
        }
    }

    /// The same question for the origins that `manifest` names, unless it was put to those.
    pub(super) fn follow(&mut self, manifest: &Manifest) -> Option<Self> {
        let asked = std::mem::replace(&mut self.manifest, manifest.clone());
        (asked.terms().origins != manifest.terms().origins).then(|| self.clone())
    }

    pub(crate) async fn ask(self) -> Result<Exchange, Error> {
        let Self { manifest, neighbours, from, patience } = self;
        let peers = [manifest.terms().origins.clone(), neighbours].concat();
        let ask = async |manifest: &Manifest, peers: &[Origin]| {
            let mut config = base_config(manifest, rand::random());
            config.listen = from.unwrap_or(config.listen);
            Exchange::with(manifest, config, peers, patience, Exchange::is_settled).await
        };
        let mut exchange = ask(&manifest, &peers).await?;
        // An origin may have been moved back. But a machine that was left running there knows no
        // better than we do, so all that counts of its answer is what the publisher has signed.
        let origins = manifest.terms().origins.iter();
        let formers = Vec::from_iter(origins.filter_map(|it| former_place(&manifest, it)));
        if !exchange.is_settled()
            && !formers.is_empty()
            && let Ok(there) = ask(&exchange.manifest, &formers).await
        {
            exchange.manifest = there.manifest;
        }
        Ok(exchange)
    }
}

/// Those that the user has named, and some from the last run, seeders first. Those behind a NAT come
/// last: it may let strangers in, as through a mapped port.
fn known_peers(options: &Options) -> Vec<Origin> {
    let mut remembered = remembered_contacts(&options.state, &options.manifest);
    remembered.retain(|contact| contact.address.direct.is_some());
    remembered.sort_by_key(|contact| (contact.address.home.is_some(), !contact.seeder));
    remembered.truncate(NEIGHBOURS_ASKED);
    let as_callee = |contact: &Contact| {
        let is_origin = options.manifest.origin_index(&contact.peer).is_some();
        let address = contact.address.direct.filter(|_| !is_origin)?;
        Some(Origin { key: contact.peer, address: address.to_string() })
    };
    remembered.retain(|old| options.contacts.iter().all(|named| named.peer != old.peer));
    options.contacts.iter().chain(&remembered).filter_map(as_callee).collect()
}

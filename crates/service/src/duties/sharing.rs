//! Writes this server's view to the records, and reads the others'.

use std::collections::BTreeMap;
use std::time::Instant;

use patchswarm_monitor::Bill;
use patchswarm_store::{Polled, Store, Version};
use patchswarm_trust::{PatchId, PeerId};

use crate::service::{Service, View};
use crate::{Error, lock, records};

/// The records' folder of the servers' views.
const VIEWS: &str = "servers";

#[derive(Default)]
pub(crate) struct Sharing {
    /// The version of our own file, and what it holds. `None` until an earlier run's has been taken up.
    own: Option<(Option<Version>, View)>,
    others: BTreeMap<String, (Version, View)>,
    /// What the origin had sent when the bill was last made up.
    sent_bytes: BTreeMap<PatchId, u64>,
}

impl Sharing {
    pub(crate) fn share(&mut self, service: &Service) -> Result<(), Error> {
        self.make_up_the_bill(service);
        // With no rules, this may be the mount point of a share that is away.
        if service.records.fresh_rules().is_none() {
            return Ok(());
        }
        let store = &service.records.store;
        let written = self.write_own(service, store);
        lock(&service.state).is_unshared = written.is_err();
        written.and(self.read_the_others(service, store))
    }

    fn read_the_others(&mut self, service: &Service, store: &Store) -> Result<(), Error> {
        let (began_at, own, names) =
            (Instant::now(), service.id.to_string(), store.children(VIEWS)?);
        self.others.retain(|name, _| names.contains(name));
        let read = |name: &String| {
            let (file, known) = (format!("{VIEWS}/{name}"), self.others.get(name).map(|it| &it.0));
            if let Polled::Changed(stored) = store.read_if_changed(&file, known)? {
                let view = view_in(&file, &stored.bytes);
                let state = &mut *lock(&service.state);
                state.own.tally.compare(&mut state.roll, &view.lately, *name < own);
                self.others.insert(name.clone(), (stored.version, view));
            }
            Ok(())
        };
        let theirs = names.iter().filter(|it| **it != own && it.parse::<PeerId>().is_ok());
        let all_read = theirs.map(read).fold(Ok(()), Result::and);
        let mut others = View::default();
        self.others.values().for_each(|(_, view)| others.add(view));
        others.fleet.forget_the_old(service.now_ms());
        let mut state = lock(&service.state);
        state.others = others;
        all_read.map(|()| state.others_read_at = Some(began_at))
    }

    fn make_up_the_bill(&mut self, service: &Service) {
        let (sent_bytes, now_ms) = (service.monitor.load().sent_bytes, service.now_ms());
        for (&patch, &now) in &sent_bytes {
            let origin_bytes =
                now.saturating_sub(self.sent_bytes.get(&patch).copied().unwrap_or(0));
            let (patch, bill) =
                (service.counted_as(patch), Bill { origin_bytes, ..Bill::default() });
            lock(&service.state).own.tally.charge(patch, bill, now_ms);
        }
        self.sent_bytes = sent_bytes;
    }

    fn write_own(&mut self, service: &Service, store: &Store) -> Result<(), Error> {
        let (file, now_ms) = (format!("{VIEWS}/{}", service.id), service.now_ms());
        let (version, written) = match &mut self.own {
            Some(own) => own,
            none => {
                let stored = store.read_versioned(&file)?;
                let earlier =
                    stored.as_ref().map(|it| view_in(&file, &it.bytes)).unwrap_or_default();
                lock(&service.state).own.add(&earlier);
                none.insert((stored.map(|it| it.version), earlier))
            }
        };
        let mut state = lock(&service.state);
        state.own.fleet.forget_the_old(now_ms);
        let view = View { lately: state.roll.lately(now_ms), ..state.own.clone() };
        drop(state);
        if view != *written {
            match store.swap(&file, version.as_ref(), records::encode(&file, &view)?)? {
                Some(new) => (*version, *written) = (Some(new), view),
                // Nobody else writes it, so the reply to an earlier write was lost.
                None => *version = store.read_versioned(&file)?.map(|it| it.version),
            }
        }
        Ok(())
    }
}

/// A view holds nothing that must not be lost.
fn view_in(file: &str, bytes: &[u8]) -> View {
    records::decode(file, bytes).inspect_err(|error| tracing::warn!(%error)).unwrap_or_default()
}

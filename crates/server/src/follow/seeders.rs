//! Each release has a state folder of its own, so a new one would know only the origins. It is given the
//! seeders that the others know, since those follow the same channels.

use patchswarm_protocol::wire::Contact;
use patchswarm_runtime::remembered_contacts;

use super::Follower;
use crate::state::inner_state;

/// Any one that answers names more.
const FROM_EACH_RELEASE: usize = 16;

impl Follower<'_> {
    /// Those of the releases in the store, or else those that the last call found: a release may be
    /// deleted before the next one starts. An origin needs none, since it is called.
    pub(super) fn recall_seeders(&self) -> Vec<Contact> {
        let releases =
            self.store.releases().into_iter().flatten().filter(|_| self.server.key.is_none());
        let mut found = Vec::new();
        for manifest in releases.filter_map(|it| self.store.manifest(it)) {
            let contacts =
                remembered_contacts(&inner_state(&self.server.state, &manifest), &manifest);
            for seeder in contacts.into_iter().filter(|it| it.seeder).take(FROM_EACH_RELEASE) {
                found.extend((!found.contains(&seeder)).then_some(seeder));
            }
        }
        let known = &mut self.state().seeders;
        if !found.is_empty() {
            *known = found;
        }
        known.clone()
    }
}

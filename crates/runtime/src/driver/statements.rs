//! What the driver does for each of the machine's orders about statements.

use patchswarm_protocol::statements::{Act, Heard, Order, Place, Why};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::{Manifest, PatchId};

use super::Driver;
use super::release::{Release, Stage};
use crate::statements::{Question, damage_at, superseded, unconfirmed};
use crate::{Error, Report};

impl Driver {
    pub(super) fn ask(&mut self, at: usize, (act, answer): Question) {
        let (id, stands) = (self.releases[at].id(), self.releases[at].stands());
        if let Some(peer) = self.releases[at].peer.as_mut().filter(|_| stands) {
            peer.stage = Stage::Asked(answer);
            let act = if peer.confirmation.is_needed { Act::Commit } else { act };
            self.inputs.push(Input::StatementsOf(id, Heard::Question(act)));
        }
    }

    pub(super) fn obey(&mut self, id: PatchId, order: Order) -> Result<(), Error> {
        let Some(at) = self.find(id) else { return Ok(()) };
        let release = &mut self.releases[at];
        // The lead hears of all that matters to a release that nobody fetches.
        let looks = at == 0 || release.peer.is_some();
        match order {
            Order::Fetch(_) | Order::LookUp(_) if !looks => {}
            Order::Fetch(place) if url_of(&place).is_none() => release.lookups.fetch(place),
            Order::Fetch(place) => release.waiting_looks.push_back(place),
            Order::LookUp(origin) => release.lookups.look_up(origin, self.links.local_addr()),
            Order::Keep(manifest) => {
                self.game_keeper.keep_withdrawal_of(&manifest);
                match &mut release.peer {
                    Some(peer) => peer.notes.statements.keep(manifest),
                    None => {
                        release.missed.unkept = Some(manifest);
                        self.inputs.push(Input::StatementsOf(id, Heard::NotKept));
                    }
                }
            }
            Order::Offer { ledger, is_trusted } => self.game_keeper.offer(&ledger, is_trusted),
            Order::Changed(manifest) => self.change(at, manifest),
            Order::Superseded(by) if release.peer.is_none() => {
                release.missed.superseded = Some(superseded(by))
            }
            Order::Doubtful(place) => {
                let error = damage_at(&place);
                tracing::warn!(%error, "this may be a withdrawal; an origin that has it beside its manifest confirms no update");
            }
            order => return self.tell_the_peer(at, order),
        }
        Ok(())
    }

    fn tell_the_peer(&mut self, at: usize, order: Order) -> Result<(), Error> {
        let (stands, is_alone) = (self.releases[at].stands(), self.releases.len() == 1);
        let Release { peer: Some(peer), manifest, .. } = &mut self.releases[at] else {
            return Ok(());
        };
        // Whoever gave a channel wants what that names, and the servers may soon drop any other release.
        let needs_a_live_release = peer.is_a_lone_player && peer.saved_at.is_none() && stands;
        match order {
            Order::Withdrawn => {
                peer.news.push(Report::Withdrawn {
                    reason: manifest.withdrawal().unwrap_or_default().into(),
                });
                peer.stage = Stage::Withdrawn;
            }
            Order::Leave => peer.stage = Stage::Leaving,
            Order::Cleared(cleared) if cleared.has_expired() && needs_a_live_release => {
                return Err(Error::ChannelExpired);
            }
            Order::Cleared(cleared) => {
                peer.confirmation.is_given = cleared.is_confirmed();
                if let Stage::Asked(answer) = std::mem::take(&mut peer.stage) {
                    answer.send(cleared).ok();
                }
            }
            Order::Unconfirmed(Why::Expired) if needs_a_live_release => {
                return Err(Error::ChannelExpired);
            }
            Order::Unconfirmed(why) => {
                let is_other = self.links.has_met_an_origin_of_another_version();
                peer.news.push(unconfirmed(why, manifest, is_other))
            }
            Order::Superseded(by) => {
                let live = by.release;
                peer.news.push(superseded(by));
                if needs_a_live_release {
                    self.deliver_news();
                    return Err(Error::Superseded(live));
                }
            }
            Order::Halt(place) if is_alone => return Err(damage_at(&place)),
            Order::Halt(place) => peer.fail(damage_at(&place)),
            _ => {}
        }
        Ok(())
    }

    /// Under a low limit, a player's routine looks at the web take turns. A question's never wait.
    pub(super) fn start_looks(&mut self) {
        let throttle = &self.mirrors.throttle;
        for release in &mut self.releases {
            let is_asking =
                release.peer.as_ref().is_some_and(|it| !matches!(it.stage, Stage::Running));
            while (self.role != Role::Player || is_asking || throttle.has_room_to_look())
                && let Some(place) = release.waiting_looks.pop_front()
            {
                // A release's withdrawal has a second file.
                let has_two = release.manifest.index().is_some()
                    && matches!(place, Place::Site(_) | Place::Mirror(_));
                (0..=u8::from(has_two))
                    .filter_map(|_| url_of(&place))
                    .for_each(|url| throttle.count_look(url));
                release.lookups.fetch(place);
            }
        }
    }

    /// The release at this place is withdrawn.
    pub(super) fn stop_work(&mut self, at: usize) {
        let release = &mut self.releases[at];
        if release.stands() {
            release.withdrawn_at = Some(self.at.now.monotonic);
            if let Some(peer) = &mut release.peer {
                peer.saving.give_up();
                peer.stage = Stage::Withdrawing;
            }
        }
    }

    fn change(&mut self, at: usize, manifest: Manifest) {
        if at == 0 {
            self.mirrors.set_urls(&manifest.terms().mirrors);
            self.links.set_manifest(manifest.clone());
        }
        self.sharing.iter().for_each(|it| it.swarms().note_withdrawal(&manifest));
        let former = std::mem::replace(&mut self.releases[at].manifest, manifest.clone());
        let Some(peer) = &mut self.releases[at].peer else { return };
        let terms = manifest.terms();
        if (&terms.origins, &terms.mirrors) != (&former.terms().origins, &former.terms().mirrors) {
            let origins = terms.origins.iter().map(|it| it.address.clone()).collect();
            let (serial, mirrors) = (serial_of_servers(&manifest), terms.mirrors.clone());
            peer.news.push(Report::Amended { serial, origins, mirrors });
        }
        let unlocking = manifest
            .unlocking()
            .filter(|it| former.unlocking().is_none_or(|was| was.key != it.key));
        peer.news.extend(unlocking.map(|it| Report::Unlocked {
            key: it.key,
            at_ms: Some(it.at_ms).filter(|&ms| ms > 0),
        }));
        peer.asker.offer_manifest(manifest);
    }
}

/// Rises with each amendment: the Unix time of the ledger that lists the servers, in seconds.
fn serial_of_servers(manifest: &Manifest) -> u64 {
    let ledger = manifest.ledger().filter(|it| it.servers(manifest.id()).is_some());
    let stated = || manifest.statement().and_then(|it| it.change.serial());
    ledger.map(|it| it.signed_ms() / 1000).or_else(stated).unwrap_or_default()
}

fn url_of(place: &Place) -> Option<&str> {
    match place {
        Place::Site(url) | Place::Mirror(url) | Place::Store(url) => Some(url),
        Place::Channel { location, is_on_the_web: true } => location.to_str(),
        Place::Channel { .. } | Place::File(_) => None,
    }
}

//! What the driver does for each of the machine's orders about statements.

use std::sync::mpsc::Sender;

use patchswarm_protocol::statements::{Act, Cleared, Heard, Order, Place, Why};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::Manifest;

use super::Driver;
use crate::statements::{Question, damage_at, superseded, unconfirmed};
use crate::{Error, Options, Report};

/// How far the driver has come with the machine's statements.
#[derive(Default)]
pub(super) enum Stage {
    #[default]
    Running,
    /// Another thread waits for the answer to its question.
    Asked(Sender<Cleared>),
    /// The patch is withdrawn, and the user has yet to be told. Not even a stop comes before that.
    Withdrawing,
    Withdrawn,
    /// A player has told its neighbours too.
    Leaving,
}

/// Whether a player's save must be confirmed, and whether the last answer was.
pub(super) struct Confirmation {
    pub(super) is_needed: bool,
    pub(super) is_given: bool,
}

impl Confirmation {
    pub(super) fn new(options: &Options, is_given: bool) -> Self {
        Self { is_needed: options.needs_confirmation, is_given }
    }
}

impl Driver {
    pub(super) fn ask(&mut self, (act, answer): Question) {
        if !self.machine.node().is_withdrawn() {
            self.stage = Stage::Asked(answer);
            let act = if self.confirmation.is_needed { Act::Commit } else { act };
            self.inputs.push(Input::Statements(Heard::Question(act)));
        }
    }

    pub(super) fn obey(&mut self, order: Order) -> Result<(), Error> {
        match order {
            Order::Fetch(place) if url_of(&place).is_none() => self.lookups.fetch(place),
            Order::Fetch(place) => self.waiting_looks.push_back(place),
            Order::LookUp(origin) => self.lookups.look_up(origin, self.links.local_addr()),
            Order::Keep(manifest) => {
                self.game_keeper.keep_withdrawal_of(&manifest);
                self.keeper.statements.keep(manifest);
            }
            Order::Offer { ledger, is_trusted } => self.game_keeper.offer(&ledger, is_trusted),
            Order::Changed(manifest) => self.change(manifest),
            Order::Withdrawn => {
                let reason = self.links.manifest().withdrawal().unwrap_or_default().into();
                self.news.push(Report::Withdrawn { reason });
                self.stage = Stage::Withdrawn;
            }
            Order::Leave => self.stage = Stage::Leaving,
            Order::Cleared(cleared) if cleared.has_expired() && self.needs_a_live_release() => {
                return Err(Error::ChannelExpired);
            }
            Order::Cleared(cleared) => {
                self.confirmation.is_given = cleared.is_confirmed();
                if let Stage::Asked(answer) = std::mem::take(&mut self.stage) {
                    answer.send(cleared).ok();
                }
            }
            Order::Unconfirmed(Why::Expired) if self.needs_a_live_release() => {
                return Err(Error::ChannelExpired);
            }
            Order::Unconfirmed(why) => {
                let is_other = self.links.has_met_an_origin_of_another_version();
                self.news.push(unconfirmed(why, self.links.manifest(), is_other))
            }
            Order::Superseded(by) if self.needs_a_live_release() => {
                let live = by.release;
                self.news.drain(..).chain([superseded(by)]).for_each(|it| self.reports.send(it));
                return Err(Error::Superseded(live));
            }
            Order::Superseded(by) => self.news.push(superseded(by)),
            Order::Doubtful(place) => {
                let error = damage_at(&place);
                tracing::warn!(%error, "this may be a withdrawal; an origin that has it beside its manifest confirms no update");
            }
            Order::Halt(place) => return Err(damage_at(&place)),
            Order::Exchanged(_) => {}
        }
        Ok(())
    }

    /// Whoever gave a channel wants what that names, and the servers may soon drop any other release.
    fn needs_a_live_release(&self) -> bool {
        self.is_a_lone_player && self.saved_at.is_none() && !self.machine.node().is_withdrawn()
    }

    /// Under a low limit, a player's routine looks at the web take turns. A question's never wait.
    pub(super) fn start_looks(&mut self) {
        let throttle = &self.mirrors.throttle;
        let is_urgent = self.role != Role::Player || !matches!(self.stage, Stage::Running);
        while (is_urgent || throttle.has_room_to_look())
            && let Some(place) = self.waiting_looks.pop_front()
        {
            // A release's withdrawal has a second file.
            let has_two = self.links.manifest().index().is_some()
                && matches!(place, Place::Site(_) | Place::Mirror(_));
            (0..=u8::from(has_two))
                .filter_map(|_| url_of(&place))
                .for_each(|url| throttle.count_look(url));
            self.lookups.fetch(place);
        }
    }

    /// Gives the machine what an origin's word depends on, before its first link.
    pub(super) fn brief_statements(&mut self, options: &Options) {
        self.keeper.statements.keeps_the_memory = options.keeper.is_none();
        self.inputs.extend(options.is_replaced.then_some(Input::Statements(Heard::Replaced)));
    }

    pub(super) fn stop_work(&mut self) {
        self.saving.give_up();
        self.mirrors.stop();
        self.stage = Stage::Withdrawing;
    }

    fn change(&mut self, manifest: Manifest) {
        let (former, terms) = (self.links.manifest(), manifest.terms());
        self.mirrors.set_urls(&terms.mirrors);
        if (&terms.origins, &terms.mirrors) != (&former.terms().origins, &former.terms().mirrors) {
            let origins = terms.origins.iter().map(|it| it.address.clone()).collect();
            let (serial, mirrors) = (serial_of_servers(&manifest), terms.mirrors.clone());
            self.news.push(Report::Amended { serial, origins, mirrors });
        }
        let unlocking = manifest
            .unlocking()
            .filter(|it| former.unlocking().is_none_or(|was| was.key != it.key));
        self.news.extend(unlocking.map(|it| Report::Unlocked {
            key: it.key,
            at_ms: Some(it.at_ms).filter(|&ms| ms > 0),
        }));
        self.asker.offer_manifest(manifest.clone());
        self.links.set_manifest(manifest);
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

//! What the driver does for each of the machine's orders about statements.

use std::sync::mpsc::Sender;

use patchswarm_protocol::statements::{Cleared, Heard, Order, Place};
use patchswarm_protocol::{Input, Role};
use patchswarm_trust::{Change, Manifest};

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

impl Driver {
    pub(super) fn ask(&mut self, (act, answer): Question) {
        if !self.machine.node().is_withdrawn() {
            self.stage = Stage::Asked(answer);
            self.inputs.push(Input::Statements(Heard::Question(act)));
        }
    }

    pub(super) fn obey(&mut self, order: Order) -> Result<(), Error> {
        match order {
            Order::Fetch(place) if url_of(&place).is_none() => self.lookups.fetch(place),
            Order::Fetch(place) => self.waiting_looks.push_back(place),
            Order::LookUp(origin) => self.lookups.look_up(origin, self.links.local_addr()),
            Order::Keep(manifest) => self.keeper.statements.keep(manifest),
            Order::Vouched => {
                tracing::info!("the release has been vouched for, so this origin confirms updates");
                self.keeper.statements.is_vouched = true;
            }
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
                if let Stage::Asked(answer) = std::mem::take(&mut self.stage) {
                    answer.send(cleared).ok();
                }
            }
            Order::Unconfirmed(why) => {
                self.news.push(unconfirmed(why, self.links.has_met_an_origin_of_another_version()))
            }
            Order::Superseded(channel) if self.needs_a_live_release() => {
                let live = channel.live().patch;
                self.news
                    .drain(..)
                    .chain([superseded(channel)])
                    .for_each(|it| self.reports.send(it));
                return Err(Error::Superseded(live));
            }
            Order::Superseded(channel) => self.news.push(superseded(channel)),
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
            let has_two =
                self.links.manifest().index().is_some() && !matches!(place, Place::Channel { .. });
            (0..=u8::from(has_two))
                .filter_map(|_| url_of(&place))
                .for_each(|url| throttle.count_look(url));
            self.lookups.fetch(place);
        }
    }

    /// Gives the machine what an origin's word depends on, before its first link.
    pub(super) fn brief_statements(&mut self, options: &Options, is_vouched: bool) {
        self.inputs.extend(options.is_replaced.then_some(Input::Statements(Heard::Replaced)));
        if options.awaits_vouch && !is_vouched && options.manifest.withdrawal().is_none() {
            tracing::warn!(
                "this origin is new to the release, and confirms no update until another origin \
                 vouches for it, or the studio runs `patchswarm vouch MANIFEST --publisher-key FILE`"
            );
            self.inputs.push(Input::Statements(Heard::AwaitsVouch));
        }
        self.pass_on_channels();
    }

    pub(super) fn pass_on_channels(&mut self) {
        let channels = self.host.as_ref().map(|it| Heard::Channels(it.channels()));
        self.inputs.extend(channels.map(Input::Statements));
    }

    pub(super) fn stop_work(&mut self) {
        self.saving.give_up();
        self.mirrors.stop();
        self.stage = Stage::Withdrawing;
    }

    fn change(&mut self, manifest: Manifest) {
        self.mirrors.set_urls(&manifest.terms().mirrors);
        if let Some(Change::Servers { serial, origins, mirrors }) =
            manifest.statement().map(|it| it.change.clone())
            && manifest.statement() != self.links.manifest().statement()
        {
            self.news.push(Report::Amended { serial, origins, mirrors });
        }
        let key = manifest.notice().filter(|&key| Some(key) != self.links.manifest().notice());
        let at_ms = manifest.notice().map(|it: patchswarm_trust::Unlocking| it.at_ms);
        self.news.extend(key.map(|key| Report::Unlocked { key, at_ms }));
        self.asker.offer_channel(manifest.channel());
        self.links.set_manifest(manifest);
    }
}

fn url_of(place: &Place) -> Option<&str> {
    match place {
        Place::Site(url) | Place::Mirror(url) => Some(url),
        Place::Channel { location, is_on_the_web: true } => location.to_str(),
        Place::Channel { .. } | Place::File(_) => None,
    }
}

//! News of peers that reach no origin, for those who do, and may be able to call them.
//!
//! One behind a NAT cannot be called across a cut, and has no reason to look beyond it. So it is
//! told, by every neighbour that is linked to such a peer. Those in turn are told of each
//! neighbour that is known to take calls, which most of the addresses that they hear of do not.

use std::collections::VecDeque;

use patchswarm_trust::PeerId;

use super::{Link, Mesh};
use crate::context::Context;
use crate::time::Allowance;
use crate::wire::{Contact, Message};
use crate::{LinkId, Role, Time};

/// The most that a peer names, and that it takes from one neighbour at once or in two intervals.
const STRANDED_MAX: usize = 24;

/// Names that we send to all neighbours together: so many at once, and again in so many intervals.
/// A neighbour can change its word as often as it likes, and each change is news for all the others.
const TOLD_MAX: (u32, u32) = (768, 12);

/// How many an origin remembers.
const REPORTS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Stranded {
    /// At an origin: those that it has been told of, newest first.
    reports: VecDeque<Report>,
    tell_at: Time,
    told: Allowance,
}

struct Report {
    contact: Contact,
    reporter: PeerId,
    /// When the reporter last spoke.
    heard_at: Time,
}

impl Stranded {
    pub(super) fn is_reported(&self, peer: &PeerId) -> bool {
        self.reports.iter().any(|report| report.contact.peer == *peer)
    }
}

impl Mesh {
    /// Whether the origins have places for everyone. A larger swarm has ways enough around a cut.
    pub(super) fn is_small(&self, cx: &Context) -> bool {
        !self.origins.any_is_full()
            && (cx.role != Role::Origin || !self.is_crowded(cx))
            && cx.manifest.seeders().is_none_or(|it| it.count() <= Role::Origin.links_max())
    }

    pub(crate) fn has_stranded_neighbour(&self, cx: &Context) -> bool {
        self.is_small(cx) && self.links.values().any(|link| link.isolated)
    }

    pub(crate) fn heard_of_stranded(
        &mut self,
        cx: &mut Context,
        id: LinkId,
        is_isolated: bool,
        contacts: Vec<Contact>,
    ) {
        let is_small = self.is_small(cx);
        let Some(link) = self.links.get_mut(&id) else { return };
        link.isolated = is_isolated;
        let (reporter, scope) = (link.peer, link.scope(cx));
        for contact in contacts.into_iter().filter(|it| is_small && scope.covers(it)) {
            if !link.stranded_news.take(cx.now, STRANDED_MAX as u32, cx.interval * 2) {
                break;
            }
            if link.role == Some(Role::Origin) {
                self.book.insert_prepaid(cx, contact);
                continue;
            }
            if !std::mem::replace(&mut link.has_introduced, true) {
                self.book.greeted_by(reporter);
            }
            if cx.role == Role::Origin {
                let reports = &mut self.stranded.reports;
                reports.retain(|old| (old.contact, old.reporter) != (contact, reporter));
                reports.truncate(REPORTS_MAX - 1);
                reports.push_front(Report { contact, reporter, heard_at: cx.now });
            } else {
                self.book.insert_stranded(cx, contact, reporter);
            }
        }
    }

    pub(crate) fn tell_of_stranded(&mut self, cx: &mut Context) {
        if cx.now < self.stranded.tell_at {
            return;
        }
        self.stranded.tell_at = cx.now + cx.interval / 8;
        if cx.role == Role::Origin {
            return self.hand_on_reports(cx);
        }
        let stranded = self.newest_to_call(cx, |link| link.isolated);
        let ways_out = self.newest_to_call(cx, |link| link.dialled);
        let is_isolated = self.is_isolated(cx);
        for (&id, link) in self.links.iter_mut().filter(|(_, link)| link.role.is_some()) {
            let useful = if link.isolated { &ways_out } else { &stranded };
            link.told_of.retain(|peer| useful.iter().any(|it| it.peer == *peer));
            let told = &mut self.stranded.told;
            let may_tell = |_: &&Contact| told.take(cx.now, TOLD_MAX.0, cx.interval * TOLD_MAX.1);
            let is_news = |it: &&Contact| it.peer != link.peer && !link.told_of.contains(&it.peer);
            let contacts: Vec<Contact> =
                useful.iter().filter(is_news).take_while(may_tell).copied().collect();
            link.told_of.extend(contacts.iter().map(|it| it.peer));
            let has_changed =
                std::mem::replace(&mut link.said_isolated, is_isolated) != is_isolated;
            if has_changed || !contacts.is_empty() {
                cx.send(id, Message::Stranded { is_isolated, contacts });
            }
        }
    }

    /// One that has a home is left out, since that is no help across a cut.
    fn newest_to_call(&self, cx: &Context, suits: impl Fn(&Link) -> bool) -> Vec<Contact> {
        let links = self.links.values().rev().filter(|it| suits(it) && it.address.home.is_none());
        let contacts = links.filter_map(Link::contact).filter(|it| it.address.direct.is_some());
        contacts.take(if self.is_small(cx) { STRANDED_MAX } else { 0 }).collect()
    }

    /// A reporter tells newcomers itself. Once it has gone an origin does, but each name makes one
    /// dial, and that is charged to the reporter like a dial of our own.
    fn hand_on_reports(&mut self, cx: &mut Context) {
        let mut reports = std::mem::take(&mut self.stranded.reports);
        for report in &mut reports {
            let heard_at = self.links_to(&report.reporter).map(|(_, link)| link.heard_at).max();
            report.heard_at = heard_at.unwrap_or(report.heard_at);
        }
        let is_left_to_us = |report: &&Report| {
            self.links_to(&report.contact.peer).next().is_none()
                && !self.links_to(&report.reporter).any(|(_, link)| link.is_live(cx))
        };
        let left_to_us: Vec<&Report> = reports.iter().filter(is_left_to_us).collect();
        for (&id, link) in &mut self.links {
            if link.contact().is_none() || !link.is_live(cx) {
                continue;
            }
            let mut contacts = Vec::new();
            for &&Report { contact, reporter, heard_at } in &left_to_us {
                let is_news = link.opened_at + cx.interval > heard_at
                    && link.told_of.len() < STRANDED_MAX
                    && !link.told_of.contains(&contact.peer);
                if is_news && self.book.charge_dial(&reporter, &contact) {
                    link.told_of.push(contact.peer);
                    contacts.push(contact);
                }
            }
            if !contacts.is_empty() {
                cx.send(id, Message::Stranded { is_isolated: false, contacts });
            }
        }
        self.stranded.reports = reports;
    }
}

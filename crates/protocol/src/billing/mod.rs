//! What one key may take at the studio's cost: from all origins and seeders together, and through relays.
//!
//! Each of those **givers** has its takers sign vouchers, and files them with the taker's **bookkeeper**, a
//! source that adds them up. If they come to more than the allowance, it sends them back as evidence, and
//! the giver slows that taker. No step needs an origin, and one that fails leaves each giver with its own count.
//! `journal/an-allowance-for-each-ticket.md` has the designs that lost.
//!
//! # What this does not bound
//!
//! | case | why |
//! | --- | --- |
//! | an open patch | Keys are free, so each giver only counts by itself. That stops a launcher that loops, and no attacker. |
//! | mirrors | They check no ticket. |
//! | a relay between two attackers | It sees neither tickets nor blocks. Only its rate for each key bounds them, and each byte costs them one of their own uplink. |
//! | blocks that were on their way | A giver cannot tell a crash from a pretence of one, so a key gains what each of its givers trusts it with. |
//! | over 128 sources, with no long list of seeders | A finding holds 128 vouchers, so a key that takes evenly from `m` sources gets `m / 128` quotas. |
//! | a hostile seeder | It can claim the lowest lots and keep no books. Givers are then left with their own counts. |
//! | a rollback outside a game's swarm | Accounts are forgotten when the release is live again, but a hostile source can file the old vouchers anew. |

mod accounts;
mod allowance;
mod books;
mod post;
mod signing;
mod ways;

use patchswarm_trust::{Ledger, Manifest, Voucher};

use self::accounts::Accounts;
use self::books::Books;
use self::post::Post;
pub(crate) use self::signing::Signing;
use self::ways::Ways;
use crate::context::Context;
use crate::mesh::Neighbour;
use crate::wire::{Filing, Finding, HOPS_MAX, Message, Way};
use crate::{Fault, LinkId, Role};

#[derive(Default)]
pub(crate) struct Billing {
    pub(crate) accounts: Accounts,
    pub(crate) signing: Signing,
    books: Books,
    ways: Ways,
    post: Post,
}

impl Billing {
    pub(crate) fn linked(&mut self, cx: &mut Context, link: LinkId, neighbour: Neighbour) {
        self.accounts.linked(cx, link, neighbour);
        if is_source(cx, neighbour) {
            self.ways.linked(cx, link);
        }
    }

    pub(crate) fn unlinked(&mut self, cx: &Context, link: LinkId) {
        self.accounts.unlinked(cx, link);
        self.ways.unlinked(link);
        self.post.unlinked(link);
    }

    /// When a channel turns to this release, as in a rollback, players that have had it once need much of it again.
    /// So every allowance begins anew. Only the studio can bring that about.
    pub(crate) fn ledger_changed(&mut self, cx: &Context, former: &Manifest) {
        let is_anew = match cx.manifest.has_game_swarm() {
            true => cx.manifest.billing_period() != former.billing_period(),
            false => live_on(&cx.manifest).any(|name| live_on(former).all(|it| it != name)),
        };
        if is_anew {
            self.accounts.forget_all();
            self.books = Books::default();
        }
    }

    /// Sends off the filings that are due.
    pub(crate) fn tick(&mut self, cx: &mut Context) {
        for filing in self.accounts.take_filings(cx) {
            self.file(cx, filing);
        }
        self.ways.tick(cx);
    }

    pub(crate) fn heard_ways(&mut self, cx: &mut Context, link: LinkId, ways: Vec<Way>) {
        self.ways.heard(cx, link, ways);
    }

    pub(crate) fn heard_filing(
        &mut self,
        cx: &mut Context,
        (link, neighbour): (LinkId, Neighbour),
        mut filing: Filing,
    ) {
        if !cx.is_source() || cx.manifest.terms().open {
            return;
        }
        if is_source(cx, neighbour) {
            self.post.received(cx, link, 1);
        } else if !self.post.takes_from_a_player(cx, link) {
            return;
        } else if !is_fit_from_a_player(cx, neighbour, &filing) {
            return cx.blame(link, Fault::Forgery);
        }
        filing.ticket = None;
        filing.path.push(link.0);
        self.file(cx, filing);
    }

    pub(crate) fn heard_finding(
        &mut self,
        cx: &mut Context,
        (link, neighbour): (LinkId, Neighbour),
        finding: Finding,
    ) {
        if is_source(cx, neighbour) {
            self.post.received(cx, link, finding.evidence.len());
            self.hand_back(cx, finding);
        }
    }

    fn file(&mut self, cx: &mut Context, filing: Filing) {
        match self.ways.towards(cx, &filing.taker) {
            Some(_) if filing.path.len() >= HOPS_MAX.into() => {}
            Some(link) => self.post.send(cx, link, 1, Message::Filing(Box::new(filing))),
            None if filing.wants_clearing && !self.ways.is_settled(cx) => {}
            None if cx.is_source() => {
                let Some(evidence) = self.books.enter(cx, &filing) else { return };
                self.hand_back(cx, Finding { taker: filing.taker, evidence, path: filing.path });
            }
            None => {}
        }
    }

    fn hand_back(&mut self, cx: &mut Context, mut finding: Finding) {
        match finding.path.pop().map(LinkId) {
            None => self.accounts.found(cx, &finding),
            // Only a link that a filing came by, so that no source can have us write to any other.
            Some(link) if self.post.has_received_from(link) => {
                let vouchers = finding.evidence.len();
                self.post.send(cx, link, vouchers, Message::Finding(Box::new(finding)));
            }
            Some(_) => {}
        }
    }
}

/// The channels whose live release this is.
fn live_on(manifest: &Manifest) -> impl Iterator<Item = &str> {
    let channels = manifest.ledger().into_iter().flat_map(Ledger::channels);
    channels.filter(|(_, it)| it.live == Some(manifest.id())).map(|(name, _)| name)
}

/// On an open patch anybody can say that it is a seeder, and nothing is filed.
fn is_source(cx: &Context, neighbour: Neighbour) -> bool {
    neighbour.role != Role::Player && !cx.manifest.terms().open
}

/// A player files only what it gave itself. Without the taker's ticket, it could fill the books with invented keys.
fn is_fit_from_a_player(cx: &Context, from: Neighbour, filing: &Filing) -> bool {
    let Filing { taker, voucher: voucher @ Voucher { giver, .. }, ticket, path, .. } = filing;
    *giver == signing::giver_of(from)
        && path.is_empty()
        && ticket.as_ref().is_some_and(|it| it.verify(&cx.manifest, taker).is_ok())
        && voucher.verify(&cx.manifest, taker).is_ok()
}

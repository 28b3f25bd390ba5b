//! A giver's side: what each key has had from us, what it has vouched for, and so how fast it is served.
//!
//! Accounts go by key, so a new link or a renewed ticket resets nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use lru::LruCache;
use patchswarm_trust::{Giver, PeerId, Ticket, Voucher};

use super::allowance::{allowance, proves_overdrawn, sharers, slow_gap};
use crate::context::Context;
use crate::mesh::{Neighbour, SEEDERS_MAX};
use crate::wire::{Filing, Finding, Message, VOUCHERS_MAX};
use crate::{Fault, LinkId, Role, Time};

/// Five times what the attackers of a full launch have in tickets, in about 13 MB. The stalest is forgotten.
const ACCOUNTS_MAX: NonZeroUsize = NonZeroUsize::new(65_536).unwrap();

/// MiB that a key may have had without vouching for them: at first, and at most. In between, that grows by what
/// it vouches for, which keeps ahead of a growing window. The most fills 10 Gbit/s over 90 ms.
const TRUST_MIB: (usize, usize) = (16, 128);

/// Where it is [far down its order](Taker::far_choice), it starts with only so many blocks, since it may be at a hundred such.
const FAR_TRUST: u32 = 8;

/// We ask for a voucher after one part in so many: of that first trust, or of what is vouched for if that is more.
const ASKED_EVERY: (u32, u32) = (3, 8);

/// A player that crashes forgets its last blocks, so the most grows by one for so many that are vouched for.
const VOUCHED_PER_LOST: u32 = 32;

/// On a fast and long path, tens of MiB are on their way when a player stops, and it can never vouch for those.
/// So the end of a link writes off one block for so many that were vouched for on it.
const VOUCHED_PER_WRITE_OFF: u32 = 4;

/// But no more than this in all, or a key that keeps calling anew would have a quarter more of any patch.
const WRITE_OFFS_MIB: usize = 128;

/// Beyond that trust, each block comes so many times later than the last, until a voucher does.
const UNVOUCHED_SLOWING: (f64, i32) = (4.0, 10);

/// A voucher is filed once it has grown by one part in so many: of the last that was filed, or of the allowance.
const FILED_EVERY: (u32, u32) = (10, 64);

/// An outsider's voucher is filed again after this long without a finding, and then after twice as long each time.
const REFILE_PAUSE: Duration = Duration::from_secs(2);

/// A slowed key gets this long's blocks at once, up to so many, since a mix reads its whole generation.
const SLOW_BATCH: (Duration, u32) = (Duration::from_millis(500), 8);

pub(crate) struct Accounts {
    /// A hash map, but nothing loops over it, so a seed still replays exactly.
    accounts: LruCache<PeerId, Account>,
    /// The neighbours whose blocks the studio pays for.
    takers: BTreeMap<LinkId, Taker>,
    /// Those that wait to be cleared.
    outsiders: BTreeSet<LinkId>,
    /// Keys whose vouchers are to be filed at the next tick.
    due: BTreeMap<PeerId, Option<Arc<Ticket>>>,
}

struct Taker {
    peer: PeerId,
    /// Only a player needs it, to file.
    ticket: Option<Arc<Ticket>>,
    /// How many seeders of our region come before us for its ticket, if that is more than any player uses while
    /// they run. Such an **outsider** may be calling thousands of us, so it gets a trickle until it is cleared.
    far_choice: Option<u16>,
    /// It has been told on this link that it is overdrawn.
    is_told: bool,
}

#[derive(Default)]
struct Account {
    had: u32,
    voucher: Option<Voucher>,
    /// What it had had when we last asked for one.
    had_when_asked: u32,
    /// Blocks that it has had beyond our trust, since its last voucher.
    unvouched_turns: u8,
    /// What it had vouched for when its last link ended.
    vouched_before: u32,
    written_off: u32,
    /// The count that we last filed.
    filed: u32,
    /// How often we have filed for it as an outsider, and when we next may.
    refiling: (u8, Time),
    is_cleared: bool,
    /// Once it is shown to be overdrawn: how many givers share the slow rate.
    sharers: u8,
    /// The time up to which its blocks have used the slow rate.
    served_until: Option<Time>,
}

/// How a key is served at present.
enum Service {
    /// At full speed, for so many more blocks.
    Full(u32),
    /// With so long between blocks.
    Slow(Duration),
}

impl Default for Accounts {
    fn default() -> Self {
        let (takers, outsiders, due) = Default::default();
        Self { accounts: LruCache::sparse(ACCOUNTS_MAX), takers, outsiders, due }
    }
}

impl Accounts {
    /// The studio's own servers have no allowance, unless anybody can pass for one.
    pub(super) fn linked(&mut self, cx: &Context, link: LinkId, neighbour: Neighbour) {
        let is_exempt = match neighbour.role {
            Role::Origin => true,
            Role::Seeder => !cx.manifest.terms().open,
            Role::Player => !cx.is_source() && !neighbour.relayed,
        };
        if !is_exempt {
            let far_choice = neighbour.rank.choice.filter(|&it| usize::from(it) >= SEEDERS_MAX);
            self.takers.insert(
                link,
                Taker { peer: neighbour.peer, ticket: None, far_choice, is_told: false },
            );
        }
    }

    pub(super) fn unlinked(&mut self, cx: &Context, link: LinkId) {
        self.outsiders.remove(&link);
        let Some(Taker { peer, ticket, .. }) = self.takers.remove(&link) else { return };
        let Some(account) = self.accounts.peek_mut(&peer) else { return };
        account.write_off(cx);
        if account.vouched() > account.filed {
            self.due.insert(peer, ticket);
        }
    }

    pub(super) fn forget_all(&mut self) {
        self.accounts.clear();
    }

    /// The link has come to go through a relay, or no longer does.
    pub(crate) fn path_changed(&mut self, cx: &Context, link: LinkId, neighbour: Neighbour) {
        self.unlinked(cx, link);
        self.linked(cx, link, neighbour);
    }

    /// How many blocks may be mixed for this link and not have left yet.
    pub(crate) fn room(&self, cx: &Context, link: LinkId) -> u32 {
        let Some(taker) = self.takers.get(&link) else { return u32::MAX };
        let new = Account::default();
        let account = self.accounts.peek(&taker.peer).unwrap_or(&new);
        match (account.service(cx, taker), account.served_until) {
            (Service::Full(blocks), _) => blocks,
            (Service::Slow(_), None) => 1,
            (Service::Slow(gap), Some(until)) => {
                ((cx.now - until).div_duration_f64(gap) as u32).min(slow_batch(gap))
            }
        }
    }

    pub(crate) fn is_slowed(&self, cx: &Context, link: LinkId) -> bool {
        self.takers.get(&link).is_some_and(|taker| {
            let account = self.accounts.peek(&taker.peer);
            account.is_some_and(|it| matches!(it.service(cx, taker), Service::Slow(_)))
        })
    }

    pub(crate) fn block_left(&mut self, cx: &mut Context, link: LinkId) {
        let Some(taker) = self.takers.get_mut(&link) else { return };
        let account = self.accounts.get_or_insert_mut(taker.peer, Account::default);
        if cx.is_source()
            && account.allowed(cx) == 0
            && !std::mem::replace(&mut taker.is_told, true)
        {
            cx.send(link, Message::Slowed);
        }
        account.served_until = Some(match (account.service(cx, taker), account.served_until) {
            (Service::Slow(gap), Some(until)) => {
                let unused = (cx.now - (until + gap)).min(gap * (slow_batch(gap) - 1));
                Time::from_start(cx.now.since_start().saturating_sub(unused))
            }
            _ => cx.now,
        });
        account.had = account.had.saturating_add(1);
        let Some(trust) = account.trust_left(cx, taker) else { return };
        account.unvouched_turns = account.unvouched_turns.saturating_add((trust == 0).into());
        let is_unknown = account.is_outsider(taker) && account.voucher.is_none();
        let usual = (taker.first_trust(cx) / ASKED_EVERY.0).max(account.vouched() / ASKED_EVERY.1);
        // Ever more often as the trust runs out, so that an honest taker never waits.
        let step = usual.min(cx.blocks_in_mib(TRUST_MIB.0)).min(trust / 2);
        if is_unknown || account.had - account.had_when_asked >= step {
            account.had_when_asked = account.had;
            cx.send(
                link,
                Message::GetVoucher { period: cx.manifest.billing_period(), last: account.voucher },
            );
        }
    }

    pub(crate) fn heard_voucher(
        &mut self,
        cx: &mut Context,
        link: LinkId,
        voucher: Voucher,
        ticket: Option<Arc<Ticket>>,
    ) {
        let Some(taker) = self.takers.get_mut(&link) else { return };
        let is_current = voucher.period == cx.manifest.billing_period();
        let account = self.accounts.get_mut(&taker.peer).filter(|_| is_current);
        let is_new = |it: &&mut Account| it.had_when_asked > 0 && voucher.blocks > it.vouched();
        let Some(account) = account.filter(is_new) else { return };
        if voucher.giver != Giver::new(&cx.id, cx.is_source())
            || voucher.verify(&cx.manifest, &taker.peer).is_err()
        {
            return cx.blame(link, Fault::Forgery);
        }
        // After our own restart, the taker remembers more than we do.
        account.had = account.had.max(voucher.blocks);
        (account.voucher, account.unvouched_turns) = (Some(voucher), 0);
        taker.ticket = ticket.filter(|_| !cx.is_source());
        let step = (account.filed / FILED_EVERY.0).min(allowance(cx) / FILED_EVERY.1);
        if account.is_outsider(taker) {
            self.outsiders.insert(link);
        } else if voucher.blocks - account.filed >= step {
            self.due.insert(taker.peer, taker.ticket.clone());
        }
    }

    pub(super) fn take_filings(&mut self, cx: &Context) -> Vec<Filing> {
        let mut to_clear = BTreeSet::new();
        self.outsiders.retain(|link| {
            let taker = &self.takers[link];
            let account = self.accounts.peek_mut(&taker.peer).filter(|it| it.is_outsider(taker));
            let Some(Account { refiling: (times, at), .. }) = account else { return false };
            if cx.now >= *at {
                *at = cx.now + REFILE_PAUSE * 2_u32.saturating_pow((*times).into());
                *times = times.saturating_add(1);
                to_clear.insert(taker.peer);
            }
            true
        });
        self.due.extend(to_clear.iter().map(|&peer| (peer, None)));
        let filing = |(taker, ticket): (PeerId, Option<Arc<Ticket>>)| {
            let account = self.accounts.peek_mut(&taker)?;
            account.filed = account.vouched();
            Some(Filing {
                taker,
                voucher: account.voucher?,
                ticket: ticket.as_deref().cloned(),
                sharers: account.sharers,
                wants_clearing: to_clear.contains(&taker),
                path: Vec::new(),
            })
        };
        std::mem::take(&mut self.due).into_iter().filter_map(filing).collect()
    }

    /// A false finding may have been passed on in good faith, so nobody is blamed for it.
    pub(super) fn found(&mut self, cx: &Context, Finding { taker, evidence, .. }: &Finding) {
        let Some(account) = self.accounts.peek_mut(taker).filter(|it| it.filed > 0) else { return };
        account.is_cleared = true;
        let sharers = sharers(evidence, cx.is_source());
        if sharers > account.sharers && proves_overdrawn(cx, taker, evidence) {
            account.sharers = sharers;
        }
    }
}

impl Taker {
    fn first_trust(&self, cx: &Context) -> u32 {
        if self.far_choice.is_some() { FAR_TRUST } else { cx.blocks_in_mib(TRUST_MIB.0) }
    }
}

impl Account {
    fn vouched(&self) -> u32 {
        self.voucher.map_or(0, |it| it.blocks)
    }

    fn write_off(&mut self, cx: &Context) {
        let vouched = self.vouched();
        let on_the_link = vouched - std::mem::replace(&mut self.vouched_before, vouched);
        let left = cx.blocks_in_mib(WRITE_OFFS_MIB).saturating_sub(self.written_off);
        let lost = (self.had - vouched).min(on_the_link / VOUCHED_PER_WRITE_OFF).min(left);
        (self.had, self.written_off) = (self.had - lost, self.written_off + lost);
        self.had_when_asked = self.had_when_asked.min(self.had);
    }

    fn is_outsider(&self, taker: &Taker) -> bool {
        taker.far_choice.is_some() && !self.is_cleared
    }

    /// How many more blocks it may have before it must vouch. On an open patch a new key would clear any
    /// account, so nothing is vouched for.
    fn trust_left(&self, cx: &Context, taker: &Taker) -> Option<u32> {
        let vouched = self.vouched();
        let growing = taker.first_trust(cx).saturating_add(vouched);
        let trust = growing.min(cx.blocks_in_mib(TRUST_MIB.1) + vouched / VOUCHED_PER_LOST);
        (!cx.manifest.terms().open).then(|| trust.saturating_sub(self.had - vouched))
    }

    /// What is left of its allowance, as far as we know.
    fn allowed(&self, cx: &Context) -> u32 {
        if self.sharers > 0 { 0 } else { allowance(cx).saturating_sub(self.had) }
    }

    fn service(&self, cx: &Context, taker: &Taker) -> Service {
        let blocks = self.allowed(cx).min(self.trust_left(cx, taker).unwrap_or(u32::MAX));
        let sharers = match taker.far_choice.filter(|_| !self.is_cleared) {
            // However many seeders a region has, these trickles add up to under a quarter of the slow rate.
            Some(choice) => VOUCHERS_MAX as f64 * (f64::from(choice) / SEEDERS_MAX as f64).powi(2),
            None if blocks > 0 => return Service::Full(blocks),
            None => self.sharers.max(1).into(),
        };
        let turns = i32::from(self.unvouched_turns).min(UNVOUCHED_SLOWING.1);
        Service::Slow(slow_gap(cx, sharers * UNVOUCHED_SLOWING.0.powi(turns)))
    }
}

fn slow_batch(gap: Duration) -> u32 {
    (SLOW_BATCH.0.div_duration_f64(gap) as u32).clamp(1, SLOW_BATCH.1)
}

//! Hands each message to the part that it is for.

use patchswarm_trust::{Block, ChainId, KeyRelease, PeerId, TripwireRelease, Voucher};

use super::Node;
use super::evidence::Evidence;
use crate::conduct::Terms;
use crate::freshness::Upstream;
use crate::mesh::Neighbour;
use crate::transfer::Sender;
use crate::wire::{Contact, Hello, Lane, Message, StampReply, Status};
use crate::{Fault, LinkId, Output, Role};

/// Messages that are kept for a hello, from one link and from all, and the size of each.
const EARLY_MAX: (usize, usize) = (8, 64);
const EARLY_LEN_MAX: usize = 8 << 10;

impl Node {
    pub(super) fn on_message(&mut self, link: LinkId, mut message: Message) {
        let cx = &mut self.cx;
        if !message.is_within_limits() {
            return cx.blame(link, Fault::Garbage);
        }
        self.mesh.heard(cx, link, &message);
        let Some(neighbour) = self.mesh.neighbour(link) else {
            match message {
                Message::Hello(hello) => self.on_hello(link, &hello),
                Message::Goodbye(why) => self.mesh.goodbye(cx, link, why),
                Message::Seal(seal) => self.on_strangers_seal(link, seal),
                Message::Failed(failure) => self.on_strangers_failure(link, &failure),
                _ => self.keep_early(link, message),
            }
            return;
        };
        cx.message_cost = message.cost();
        match cx.reaches.import(link, &mut message) {
            true => self.hand_on(link, neighbour, message),
            // It has used a name that we never gave out.
            false if message.is_bookkeeping() => cx.blame(link, Fault::Garbage),
            false => {}
        }
        self.charge(link, neighbour);
    }

    fn charge(&mut self, link: LinkId, neighbour: Neighbour) {
        let cx = &mut self.cx;
        let culprits = self.evidence.culprits.tally().count;
        let terms = Terms { generations: cx.generations(), culprits, is_source: cx.is_source() };
        let is_free = cx.message_cost == 0 || neighbour.role == Role::Origin;
        if !is_free && !cx.conduct.charge(cx.now, neighbour.peer, cx.message_cost, terms) {
            cx.blame(link, Fault::Flood);
        }
    }

    /// Another lane may overtake the hello. Nothing counts until that has come, but evidence is not
    /// sent twice, so a little is kept.
    fn keep_early(&mut self, link: LinkId, message: Message) {
        let kept = self.early.iter().filter(|(from, _)| *from == link).count();
        if message.lane() == Lane::Evidence
            && kept < EARLY_MAX.0
            && message.encoded_len() <= EARLY_LEN_MAX
        {
            self.early.drain(..self.early.len().saturating_sub(EARLY_MAX.1 - 1));
            self.early.push((link, message));
        }
    }

    fn hand_on(&mut self, link: LinkId, neighbour: Neighbour, message: Message) {
        let cx = &mut self.cx;
        match message {
            Message::Hello(_) => cx.blame(link, Fault::Garbage),
            Message::Releases { releases, payload } => self.on_releases(link, releases, payload),
            Message::Ticket(ticket) => self.mesh.ticket(cx, ticket),
            Message::Goodbye(why) => self.mesh.goodbye(cx, link, why),
            Message::Status(status) => self.on_status(link, neighbour, &status),
            Message::PublicAddress(address) => self.mesh.heard_public_address(link, address),
            Message::GetPeers => self.mesh.asked_for_peers(cx, link),
            Message::Peers(contacts) => self.on_peers(link, contacts),
            Message::Stranded { is_isolated, contacts } => {
                self.mesh.heard_of_stranded(cx, link, is_isolated, contacts);
            }

            Message::Have(ranks) => self.on_have(link, Some(&ranks)),
            Message::HaveAll => self.on_have(link, None),
            Message::ExpectedWait(ms) => self.upload.shares.set_expected_wait(cx, link, ms),
            Message::SoloWait(ms) => self.upload.shares.set_solo_wait(link, ms),
            Message::Unsent(generation, blocks) => self.download.unsent(link, generation, blocks),
            Message::Warm(generations) => self.download.hinted(cx, link, generations),
            Message::Wanted(generations) => self.carrier.pleaded(cx, link, generations),
            Message::Request(request) => {
                self.timers.rouse(cx.now);
                self.upload.requested(cx, link, request);
            }
            Message::Wait => self.download.set_waiting(link, true),
            Message::Turn => self.download.set_waiting(link, false),
            Message::Cancel => self.upload.cancelled(cx, link),
            Message::Shortfall { generation, blocks } => {
                self.download.fell_short(cx, link, generation, blocks, &mut self.inventory);
            }
            Message::Block(block) => self.on_block(link, neighbour, block),
            Message::GetVoucher { period, last } => {
                self.billing.signing.asked(cx, (link, neighbour), (period, last))
            }
            Message::Slowed => self.billing.signing.slowed(cx, neighbour),
            Message::Voucher(voucher) => self.on_voucher(link, voucher),
            Message::Bookkeepers(ways) => self.billing.heard_ways(cx, link, ways),
            Message::Filing(it) => self.billing.heard_filing(cx, (link, neighbour), *it),
            Message::Finding(it) => self.billing.heard_finding(cx, (link, neighbour), *it),

            Message::Seal(seal) => self.seals.forward(link, seal),
            Message::Hurry => self.seals.hurry_for(cx, link),
            Message::Stamp(reply) => self.on_stamp(link, &reply),
            Message::Key(release) => self.on_key(link, &release),
            Message::Tripwire(release) => self.on_tripwire(link, &release),
            Message::GetPages { chain, index, generations } => {
                self.on_ask_pages(link, (chain, index), generations);
            }
            Message::Pages(pages) => self.gate.stirred |= self.pages.received(cx, link, pages),

            Message::Suspect(suspect) => self.on_suspect(link, neighbour.peer, *suspect),
            Message::Inquiry { signer, sketch, hops_left } => {
                self.on_inquiry(link, (neighbour.peer, signer), *sketch, hops_left)
            }
            Message::WrongChunk { signer, salt, chunk } => {
                self.on_wrong_chunk(link, (signer, salt), chunk);
            }
            Message::GetSuspect(signer) => self.on_ask_suspect(link, signer),
            Message::HaveSuspect(signer) => self.on_have_suspect(link, signer),
            Message::Excerpt(excerpt) => self.on_excerpt(link, neighbour.peer, *excerpt),
            Message::Audit { audit, hops_left } => self.on_audit(link, *audit, hops_left),
            Message::Review { audit, review } => self.on_review(link, audit, *review),

            Message::Survey(survey) => self.on_survey(link, survey),
            Message::Answer(answer) => self.surveys.answered(cx, link, *answer),
            Message::Failed(failure) => self.surveys.failed(cx, neighbour.role, &failure),
            other => self.hand_on_news_of_culprits(link, other),
        }
    }

    fn hand_on_news_of_culprits(&mut self, link: LinkId, message: Message) {
        let Self { cx, evidence: Evidence { logs, proofs, culprits, .. }, .. } = self;
        match message {
            Message::LogLengths(lengths) => logs.heard_lengths(cx, link, lengths),
            Message::LogPages(ends) => logs.heard_of_pages(cx, link, ends),
            Message::GetLog(log, from) => logs.serve(cx, link, log, from),
            Message::Log(part) => self.on_log(link, part),
            Message::HaveProofs(names) => proofs.offered(cx, link, &names, culprits),
            Message::GetProofs(names) => self.on_ask_proofs(link, &names, false),
            Message::HurryProofs(names) => self.on_ask_proofs(link, &names, true),
            Message::CollectProofs(names) if self.may_upload => {
                proofs.wished_for(cx, link, &names, culprits);
            }
            Message::LackProofs(names) => proofs.refused(cx, link, &names),
            Message::Proof(proof) | Message::UrgentProof(proof) => self.on_proof(link, *proof),

            // The statements have seen the rest.
            _ => {}
        }
    }

    fn on_hello(&mut self, link: LinkId, hello: &Hello) {
        self.answer_caller(link);
        self.on_caller(link);
        let has_news = self.statements.lead().awaits_ledger_from(link);
        let Some(neighbour) = self.mesh.hello(&mut self.cx, link, hello, has_news) else { return };
        // Hundreds of players have their tag pages through one source, and evidence goes up through it.
        if neighbour.role != Role::Player {
            self.cx.outputs.push_back(Output::Favour(link, true));
        } else {
            self.timers.rouse(self.cx.now);
        }
        self.download.linked(&self.cx, link, neighbour);
        self.review_reach(link, false);
        self.upload.linked(&mut self.cx, link, neighbour);
        self.billing.linked(&mut self.cx, link, neighbour);
        self.routes.linked(link, neighbour);
        self.announcer.greet(&mut self.cx, link, &self.inventory);
        self.send_status_on(link, self.status());
        self.evidence.linked(&mut self.cx, link, neighbour.role);
        if neighbour.role == Role::Origin
            && self.clock.wants_another_origin(&self.cx, &self.neighbour_clocks)
        {
            self.seals.hurry();
        }
        self.dial();
        for (_, message) in self.early.extract_if(.., |(from, _)| *from == link).collect::<Vec<_>>()
        {
            self.on_message(link, message);
        }
    }

    fn on_wrong_chunk(&mut self, link: LinkId, sketch: (PeerId, [u8; 8]), chunk: u32) {
        self.evidence.relay.named(&mut self.cx, link, sketch, chunk);
        self.evidence.accusations.send_excerpt(&mut self.cx, link, sketch, chunk);
        self.send_accusations();
    }

    fn on_ask_suspect(&mut self, link: LinkId, signer: PeerId) {
        self.evidence.accusations.block_wanted(link, signer, self.routes.is_origin(link));
        self.send_accusations();
    }

    fn on_have_suspect(&mut self, link: LinkId, signer: PeerId) {
        self.evidence.accusations.acknowledged(link, signer);
        self.send_accusations();
    }

    fn on_voucher(&mut self, link: LinkId, voucher: Voucher) {
        self.billing.accounts.heard_voucher(&mut self.cx, link, voucher, self.mesh.ticket_of(link));
    }

    fn on_peers(&mut self, link: LinkId, contacts: Vec<Contact>) {
        self.mesh.introduced(&mut self.cx, link, contacts);
        self.dial();
    }

    fn on_status(&mut self, link: LinkId, neighbour: Neighbour, status: &Status) {
        let is_first = self.neighbour_clocks.uptime_of(&self.cx, link).is_none();
        let may_have_frozen = self.neighbour_clocks.heard(&self.cx, link, status);
        if self.neighbour_clocks.is_read_late(link) {
            self.cx.starved_at = Some(self.cx.now);
        }
        let cx = &mut self.cx;
        self.routes.advertised(link, status.distance);
        let offers_route = status.distance.is_some() && self.said_distance.is_none();
        if self.authority.is_none() && (may_have_frozen || offers_route) {
            self.seals.hurry();
        }
        self.evidence.proofs.heard_tally(link, status.convicted, &self.evidence.culprits);
        self.upload.shares.set_expected_wait(cx, link, status.expected_wait_ms);
        let may_ask = status.serving && !cx.conduct.is_on_probation(cx.now, &neighbour.peer);
        self.download.set_serving(link, may_ask);
        self.download.set_takers(link, status.takers);
        self.mesh.set_takers(link, status.takers);
        self.mesh.set_home_of(cx, link, status.home);
        if let Some(release) = &status.key {
            self.on_key(link, release);
        }
        // Before the first request to it.
        if is_first {
            self.prefer_near();
        }
    }

    /// No ranks means that it has all that it wants.
    fn on_have(&mut self, link: LinkId, ranks: Option<&[(u32, u8)]>) {
        match ranks {
            Some(ranks) if self.download.has(&mut self.cx, link, ranks) => {
                self.announcer.greet(&mut self.cx, link, &self.inventory);
            }
            Some(_) => {}
            // It has only its own payload, whose ranks it has told us.
            None if self.mesh.neighbour(link).is_some_and(|it| it.payload != 0) => {}
            None => {
                self.download.has_all(link);
                self.announcer.sated(link);
            }
        }
        self.upload.shares.set_whole(link, ranks.is_none());
        self.mesh.set_whole(link, ranks.is_none());
    }

    /// Even a block that nobody asked for goes to the gate: its signature may be all that convicts.
    fn on_block(&mut self, link: LinkId, neighbour: Neighbour, block: Block) {
        let cx = &mut self.cx;
        let sender = Sender {
            link,
            checks_early: self.mesh.needs_early_check(cx, link),
            peer: neighbour.peer,
            ticket: self.mesh.ticket_of(link),
        };
        let is_from_a_server = neighbour.role != Role::Player || neighbour.relayed;
        self.surveys.intake.count_block(cx, block.generation, is_from_a_server);
        let asked = self.download.delivered(cx, link, block.generation, &mut self.inventory);
        if is_from_a_server && asked.is_some() {
            self.billing.signing.received(cx, link, neighbour);
        }
        // No lasting proof could be made of it. Honest senders have yet to hear of a ledger that has only just come.
        // Nothing convicts an origin, so its dates do not matter.
        if neighbour.role != Role::Origin
            && !cx.manifest.takes_block(block.signature.date, cx.corrected_ms())
        {
            self.inventory.forget_requested(block.generation, 0);
            let is_excused = self.timers.ledger.is_some_and(|at| cx.now - at < cx.interval * 2);
            return match asked {
                None => cx.blame(link, Fault::Flood),
                Some(_) if is_excused => self.download.look_again(),
                Some(_) => self.download.useless(cx, link),
            };
        }
        let useless = self.gate.arrive(cx, sender, block, asked.is_some(), &mut self.inventory);
        match (asked, useless) {
            (None, _) => cx.blame(link, Fault::Flood),
            (Some(true), true) => self.download.useless(cx, link),
            // We cancelled it, and have since had another in its place.
            (Some(false), true) => {}
            (Some(_), false) => {
                self.download.useful(link);
                self.mesh.gave(cx, link);
                cx.conduct.gave(neighbour.peer);
            }
        }
    }

    fn on_stamp(&mut self, link: LinkId, reply: &StampReply) {
        let Self { cx, routes, keyring, clock, .. } = self;
        if self.authority.is_some() && routes.is_origin(link) {
            return self.time_source.heard_origin(cx, reply);
        }
        let Some(drawn_at) = self.seals.stamped(cx, link, reply, routes, keyring, clock) else {
            return;
        };
        self.statements.stamped(&reply.stamp, drawn_at);
        self.mesh.stamped(cx, link);
        self.evidence.logs.stamped(cx, reply.stamp.logged);
        self.gate.stirred = true;
        self.timers.first_stamp.get_or_insert(cx.now);
        (self.timers.stamped, self.timers.pages) = (cx.now, cx.now);
        self.judge_clock();
        // Neighbours without a route are waiting to hear of one.
        if self.said_distance.is_none() {
            self.timers.status = self.cx.now;
        }
    }

    fn on_key(&mut self, link: LinkId, release: &KeyRelease) {
        if self.keyring.offer(&mut self.cx, link, release) {
            self.routes.brought_key(link);
            self.gate.stirred = true;
            self.timers.pages = self.cx.now;
            self.clock.disclosed(&self.cx, release);
            self.spread_key(release.clone());
        }
    }

    fn on_tripwire(&mut self, link: LinkId, release: &TripwireRelease) {
        if self.keyring.offer_tripwire(&mut self.cx, link, release) {
            self.gate.stirred = true;
            self.timers.pages = self.cx.now;
            self.spread_tripwire(release);
        }
    }

    fn on_ask_pages(&mut self, link: LinkId, key: (ChainId, u32), generations: Vec<u32>) {
        let Self { cx, routes, keyring, authority, .. } = self;
        let blocks = self.upload.shares.blocks_in(cx.interval);
        let patience = self.seals.patience(cx);
        let mut upstream = Upstream { routes, keyring, authority: authority.as_mut(), patience };
        self.pages.serve(cx, link, key, generations, blocks, &mut upstream);
    }
}

//! Acts on finished jobs.

use bytes::Bytes;
use patchswarm_trust::{AuditId, Page, PeerId, Review, SignedHeader};

use super::Node;
use crate::justice::FailedBlock;
use crate::store::{BackedUp, Done, Haste, Judgement, Leftover, Outcome, Source};
use crate::transfer::Consequence;
use crate::wire::Message;
use crate::{Fault, LinkId, Output, Role, Verdict};

impl Node {
    pub(super) fn on_outcome(&mut self, outcome: Outcome) {
        let (done, serving) = (self.cx.take_back(outcome), self.is_serving());
        let Self { cx, gate, inventory, .. } = self;
        match done {
            Done::Received { arrival, held } => {
                let block =
                    held.as_ref().map(|it| (it.header().signer(), it.header().generation()));
                gate.received(cx, arrival, held, inventory);
                block.inspect(|&(signer, generation)| self.on_received(signer, generation));
            }
            Done::Checked { grounds, findings } => {
                let places = self.evidence.accusations.room(cx);
                gate.checked(cx, &grounds, findings, places, inventory);
                self.try_shortcuts(grounds.page.id.generation);
            }
            Done::Solved { generation, solved } => {
                gate.solved(cx, generation, solved, inventory);
                if !inventory.is_whole(generation) {
                    self.purge();
                }
            }
            Done::Recalled { generation, blocks } => {
                gate.recalled(cx, generation, blocks, inventory)
            }
            Done::Imported { generation, blocks } => {
                gate.imported(cx, generation, blocks, inventory)
            }
            Done::Mixed(order, mixed) => {
                self.carrier.mixed(order.generation, order.weights.len(), inventory);
                if let Some(generation) = self.upload.mixed(cx, order, mixed, serving, inventory) {
                    self.damage(generation);
                }
            }
            Done::Resumed(order, backed_up, shelved) => self.resume(order, backed_up, shelved),
            Done::Shelved(blocks) => gate.shelved(cx, blocks),
            Done::Unshelved(found) => gate.unshelved(cx, found, inventory),
            Done::BackedUp(place) => self.backup.written(place),
            Done::Inspected { generation, intact, leftovers } => {
                self.on_inspected(generation, intact, leftovers)
            }
            Done::Vacated(generation, blocks) => {
                inventory.vacated(cx, generation);
                gate.keep_recalled(cx, blocks, inventory);
            }
            Done::Probed | Done::Relabelled => {}
            Done::Carried { generation } => {
                self.carrier.has_room_for(generation, inventory);
                self.download.fed_at = cx.now;
            }
            Done::Judged { source, header, payload, judgement } => {
                self.on_judged(source, header, payload, judgement)
            }
            Done::Compared { link, signer, salt, chunk } => {
                self.on_compared(link, (signer, salt), chunk)
            }
            Done::Convicted { link, conviction: None } => cx.blame(link, Fault::Forgery),
            Done::Convicted { link, conviction: Some(it) } => self.expel(it, None, Some(link)),
            Done::Blended(made, recipe) => self.auditing.ours.blended(cx, recipe, made),
            Done::Reviewed(id, review) => self.on_reviewed(id, review),
            Done::Refuted(link, generation, refuted) => self.on_refuted(link, generation, refuted),
            Done::Damaged { generation } => self.damage_whole(generation),
            Done::Verified { link, accused, conviction } => {
                self.on_verified(link, accused, conviction)
            }
            Done::Tagged { generation, pages } => self.on_tagged(generation, pages),
            Done::PagesWritten(slots) => self.pages.written(&self.cx, slots),
            Done::PagesRead(slots) => self.pages.read_back(&self.cx, slots),
        }
        self.act_on_consequences();
        self.update_backup();
    }

    /// Only a download or a source's repair looks there after a restart.
    fn update_backup(&mut self) {
        let failed = self.evidence.accusations.unproven().map(|it| it.0);
        let is_download =
            if self.cx.role == Role::Player { !self.saved } else { !self.inventory.is_complete() };
        self.backup.update(&mut self.cx, failed.chain(self.gate.spares()).filter(|_| is_download));
    }

    fn resume(
        &mut self,
        order: Vec<u32>,
        backed_up: Vec<BackedUp>,
        shelved: Vec<(u32, SignedHeader)>,
    ) {
        self.gate.adopt_shelf(&mut self.cx, shelved, &mut self.inventory);
        self.backup.found(self.gate.adopt_spares(&mut self.cx, backed_up, &self.inventory));
        self.purge();
        self.inventory.inspect(&mut self.cx, order);
    }

    fn on_inspected(&mut self, generation: u32, intact: bool, leftovers: Vec<Leftover>) {
        if self.inventory.read_again(&mut self.cx, generation, intact) {
            if self.inventory.is_whole(generation) {
                self.gate.judge_spares(&mut self.cx, generation);
                self.gate.consequences.push(Consequence::Whole(generation));
            }
            return;
        }
        self.inventory.inspected(&mut self.cx, generation, intact);
        if intact {
            self.gate.judge_spares(&mut self.cx, generation);
        } else if !leftovers.is_empty() {
            self.gate.adopt(&mut self.cx, generation, leftovers, &mut self.inventory);
            // A culprit's block may still lie in a slot that was freed, and must not spoil the set.
            self.purge();
            self.inventory.solve(&mut self.cx, generation, Haste::Later);
        }
    }

    fn on_compared(&mut self, link: LinkId, (signer, salt): (PeerId, [u8; 8]), chunk: Option<u32>) {
        if self.evidence.culprits.is_proven(&signer) {
            self.cx.send(link, Message::HaveProofs(vec![signer]));
        } else if let Some(chunk) = chunk {
            self.cx.send(link, Message::WrongChunk { signer, salt, chunk });
        }
    }

    fn on_tagged(&mut self, generation: u32, pages: Vec<Page>) {
        if pages.is_empty() {
            self.damage_whole(generation);
        }
        if let Some(authority) = &mut self.authority {
            self.pages.tagged(&mut self.cx, generation, pages, authority);
        }
    }

    fn on_reviewed(&mut self, id: AuditId, review: Result<Option<Review>, u32>) {
        let review = review.inspect_err(|&generation| self.damage_whole(generation));
        self.auditing.reviews.reviewed(&mut self.cx, id, review.ok().flatten());
    }

    fn on_judged(
        &mut self,
        source: Source,
        header: SignedHeader,
        payload: Bytes,
        judgement: Judgement,
    ) {
        if let Source::Suspect(Some(accuser), _) = source {
            self.evidence.docket.judged(accuser, header.signer());
        }
        let verdict = match judgement {
            Judgement::Good => Some(Verdict::Redundant),
            Judgement::Guilty(conviction) => {
                let accuser = if let Source::Suspect(accuser, _) = source { accuser } else { None };
                if accuser.is_none() {
                    self.evidence.witness(&self.cx, header.signer());
                }
                self.expel(*conviction, None, accuser);
                Some(Verdict::Fail)
            }
            Judgement::Damaged => {
                self.damage_whole(header.generation());
                None
            }
        };
        match source {
            Source::Spare(held) => self.gate.judged(&mut self.cx, *held, verdict, &self.inventory),
            Source::Suspect(_, grounds) if verdict.is_none() => {
                self.accuse(FailedBlock { header, payload, grounds, own: None });
            }
            Source::Suspect(..) => {}
        }
    }

    /// Stored data has rotted. Nothing wrong has been signed, and it is fetched again: into memory, if the patch is saved.
    pub(super) fn damage(&mut self, generation: u32) {
        if self.inventory.lose_if_kept(&self.cx, generation) {
            return;
        }
        if !self.saved && std::mem::take(&mut self.saving) {
            self.cx.outputs.push_back(Output::Unsave);
        }
        if self.inventory.is_complete() {
            (self.download.fed_at, self.download.gained_at) = (self.cx.now, self.cx.now);
        }
        let was_whole = self.inventory.is_whole(generation);
        self.inventory.damage(&mut self.cx, generation);
        if was_whole && self.cx.role != Role::Player {
            self.inventory.doubt(&self.cx, generation);
            if self.cx.role == Role::Origin
                && !self.download.holders(generation).is_empty()
                && !self.inventory.is_being_read(generation)
            {
                // Bad blocks go unnoticed until an origin can tag again, so it fetches as little as it can.
                // A sector that cannot be read spoils every block, so in an outage this writes nothing.
                self.inventory.salvage(&mut self.cx, generation);
            }
        }
        if self.saved {
            self.carrier.damaged(&self.cx, generation, &mut self.inventory);
        }
    }

    /// A job that needed the decoded generation did not find it. If we already knew, the blocks
    /// that have been gathered since are not at fault.
    fn damage_whole(&mut self, generation: u32) {
        if self.inventory.is_whole(generation) {
            self.damage(generation);
        }
    }

    fn on_received(&mut self, signer: PeerId, generation: u32) {
        if self.is_shut_out(&signer) {
            self.purge();
        }
        self.try_shortcuts(generation);
    }

    fn try_shortcuts(&mut self, generation: u32) {
        // Until a stamp has come we might be a peer that should be refused.
        if self.is_trading() && self.clock.is_checked() {
            let on_average = self.cx.now + self.cx.interval / 2;
            let key_at = self.keyring.next_key_at(&self.cx).unwrap_or(on_average);
            let before_key = self.download.blocks_in(key_at - self.cx.now);
            self.gate.try_shortcuts(&mut self.cx, &mut self.inventory, generation, before_key);
        }
    }

    fn act_on_consequences(&mut self) {
        for consequence in std::mem::take(&mut self.gate.consequences) {
            let cx = &mut self.cx;
            match consequence {
                Consequence::Cut(signer) => {
                    self.download.cheated(cx);
                    self.mesh.cut_peer(cx, signer, Fault::FailedCheck);
                }
                Consequence::Suspect(failed_block) => self.accuse(*failed_block),
                Consequence::Whole(generation) => {
                    self.download.reconsider(generation);
                    self.download.gained_at = cx.now;
                    if let Some(authority) = &mut self.authority {
                        self.pages.make_again(cx, generation, authority);
                    }
                    for (accuser, failed_block) in self.evidence.accusations.take(generation) {
                        cx.work(failed_block.into_task(accuser));
                    }
                }
            }
        }
    }
}

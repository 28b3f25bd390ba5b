//! What the driver does for each of the machine's outputs, and at the end of a save.

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Input, Output};
use patchswarm_trust::Conviction;

use super::Driver;
use super::proof_reads::{Delivery, Found};
use super::saving::Finished;
use crate::{Error, Report, platform};

impl Driver {
    pub(super) async fn carry_out(&mut self) -> Result<(), Error> {
        while let Some(output) = self.machine.poll() {
            match output {
                Output::Dial(peer, address) => self.links.dial(peer, address),
                Output::DialOrigin(index) => self.links.dial_origin(index),
                Output::Send(link, message) => self.links.send(link, &message),
                Output::SendProof(link, culprit) => {
                    self.deliver(Delivery { link, culprit, is_urgent: false });
                }
                Output::SendUrgentProof(link, culprit) => {
                    self.deliver(Delivery { link, culprit, is_urgent: true });
                }
                Output::Favour(link, is_favoured) => self.links.favour(link, is_favoured),
                Output::Share(link, share) => self.links.set_share(link, share),
                Output::Recall(link) => self.links.recall(link),
                Output::Close(link) => self.links.close(link),
                Output::Shun(address) => self.links.shun(address),
                Output::AskTime { query, pause, patience } => {
                    self.time_servers.ask(query, pause, patience)
                }
                Output::Work(job) => self.jobs.push(job),
                Output::KeepProof(conviction) => {
                    self.links.ban_from_relay(conviction.culprit());
                    self.untold.insert(conviction.culprit());
                    self.keeper.proofs.keep(conviction.into());
                }
                Output::KeepLateProof(conviction) => {
                    self.untold.insert(conviction.culprit());
                    self.keeper.late_proofs.keep(conviction.into());
                }
                Output::DropLateProof(culprit) => {
                    self.untold.remove(&culprit);
                    self.keeper.late_proofs.discard(culprit).await;
                }
                Output::Remember(memo) => self.keeper.memos.remember(memo),
                Output::KeepTicket(ticket) => self.keeper.keep_ticket(ticket).await,
                Output::Save if self.saved_at.is_some() => {
                    self.machine.handle(self.at.now, Input::SaveEnded { damaged: Vec::new() });
                }
                Output::Save => self.saving.ask(),
                Output::Free(generation) => self.saving.free(generation).await,
                Output::Unsave => self.saving.unsave().await?,
                Output::Statements(order) | Output::StatementsOf(_, order) => self.obey(order)?,
                Output::ReviewProofs(_) => self.inputs.push(Input::ProofsVoided(Vec::new())),
                Output::Event(event) => self.note(event).await?,
            }
        }
        Ok(())
    }

    fn deliver(&mut self, delivery: Delivery) {
        let (keeper, culprit) = (&mut self.keeper, &delivery.culprit);
        match keeper.proofs.held(culprit).or_else(|| keeper.late_proofs.held(culprit)) {
            Some(conviction) => self.send_proof(delivery, &conviction),
            None => keeper.proof_reads.push(delivery),
        }
    }

    fn send_proof(&mut self, delivery: Delivery, conviction: &Conviction) {
        let message = if delivery.is_urgent { Message::UrgentProof } else { Message::Proof };
        self.links.send(delivery.link, &message(Box::new(conviction.proof().clone())));
    }

    /// If one has rotted, the machine is told so and fetches it again.
    pub(super) fn deliver_read_proofs(&mut self) {
        for (delivery, found) in self.keeper.proof_reads.take_read() {
            match found {
                Ok(Found::Kept(conviction)) => {
                    self.send_proof(delivery, &conviction);
                    self.keeper.proofs.hold_if_room(conviction.into());
                }
                Ok(Found::Late(conviction)) => self.send_proof(delivery, &conviction),
                Err(Error::File { reason, .. }) if !platform::is_unreadable(&reason) => {}
                Err(Error::HeldOpen { .. }) => {}
                _ => self.machine.handle(self.at.now, Input::ProofLost(delivery.culprit)),
            }
        }
    }

    pub(super) async fn take_finished(&mut self, finished: Finished) -> Result<(), Error> {
        let damaged = match finished {
            Finished::Saved(verified) => {
                if !self.saving.stands(verified).await? {
                    return Ok(());
                }
                self.saved_at = Some(self.at.now.monotonic);
                let (swarm_bytes, mirror_bytes) =
                    (self.links.received(), self.mirrors.throttle.mirror_bytes());
                let received_bytes = swarm_bytes + mirror_bytes;
                self.record.add(self.at.true_us, Event::Saved { received_bytes });
                let confirmed = self.confirmation.is_given;
                self.news.push(Report::Saved { swarm_bytes, mirror_bytes, confirmed });
                Vec::new()
            }
            Finished::MayOverwrite(cleared) => return self.saving.begin_overwriting(cleared).await,
            Finished::Repaired => {
                self.news.push(Report::Matched);
                Vec::new()
            }
            Finished::Checked(damaged) => {
                match damaged.is_empty() {
                    true => self.news.push(Report::Matched),
                    false => self.inputs.push(Input::SaveEnded { damaged }),
                }
                return Ok(());
            }
            Finished::ToFree(generations) => {
                self.inputs.extend(generations.into_iter().map(Input::Free));
                return Ok(());
            }
            Finished::Readable(generations) => {
                self.inputs.extend(generations.into_iter().map(Input::Import));
                return Ok(());
            }
            Finished::Damaged(generations) => generations,
            Finished::Nothing => return Ok(()),
        };
        // Ahead of this turn's other inputs, any of which could lead to an `Unsave`.
        if self.saving.take_question() {
            self.machine.handle(self.at.now, Input::SaveEnded { damaged });
        }
        self.carry_out().await
    }

    /// Like a save, an expulsion is declared only once no power cut can undo it.
    pub(super) fn declare_expulsions(&mut self) {
        for proofs in [&mut self.keeper.proofs, &mut self.keeper.late_proofs] {
            for culprit in proofs.take_synced() {
                self.inputs.push(Input::ProofSynced(culprit));
                if self.untold.remove(&culprit) {
                    let proof = proofs.evidence().path(&culprit).to_path_buf();
                    self.news.push(Report::Expelled { culprit, proof });
                }
            }
        }
    }

    async fn note(&mut self, event: Event) -> Result<(), Error> {
        self.totals.count(&event);
        let report = match event {
            Event::Suspended { ref culprits } => {
                self.keeper
                    .memos
                    .tell_once_synced(Report::Suspended { culprits: culprits.clone() });
                None
            }
            Event::Refused { error_ms } => Some(Report::Refused { error_ms }),
            Event::Doubted { error_ms } => Some(Report::Doubted { error_ms }),
            Event::Abstaining { is_abstaining } => Some(Report::Abstaining { is_abstaining }),
            Event::Whole { generation } => {
                self.saving.note_whole(generation);
                let selected = self.saving.patch().selected.as_ref();
                selected
                    .is_some_and(|it| it.has(generation))
                    .then_some(Report::Decoded { generation })
            }
            Event::Corrected { by_ms } => Some(Report::Corrected { by_ms }),
            Event::Imported { .. } => {
                self.mirrors.hurry();
                None
            }
            Event::Withdrawn => {
                self.stop_work();
                None
            }
            Event::Admitted => Some(Report::Admitted),
            Event::Damaged { generation } => Some(match self.saving.allow_repair().await? {
                true => {
                    self.stalls.note_damage();
                    Report::Damaged { generation }
                }
                false => Report::Changed { generation },
            }),
            Event::TurnedAway { expelled } if !self.turned_away => {
                self.turned_away = true;
                Some(Report::TurnedAway { expelled })
            }
            _ => None,
        };
        self.record.add(self.at.true_us, event);
        self.news.extend(report);
        Ok(())
    }
}

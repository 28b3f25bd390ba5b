//! What the driver does for each of the machine's outputs, and at the end of a save.

use patchswarm_protocol::wire::Message;
use patchswarm_protocol::{Event, Input, Output};
use patchswarm_trust::{Conviction, Generation};

use super::Driver;
use super::proof_reads::{Delivery, Found};
use super::release::Release;
use super::saving::Finished;
use crate::{Error, Report, Totals, platform};

impl Driver {
    pub(super) async fn carry_out(&mut self) -> Result<(), Error> {
        while let Some(output) = self.machine.poll() {
            match output {
                // An origin would ban us for a greeting with no ticket. Calls by address end by their own timers.
                Output::Dial(..) if self.ticketless.is_some() => {}
                Output::Dial(peer, address) => self.links.dial(peer, address),
                Output::DialOrigin(index) => self.dial_origin(index),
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
                    self.keeper.keep(*conviction, false);
                }
                Output::KeepLateProof(conviction) => {
                    self.untold.insert(conviction.culprit());
                    self.keeper.keep(*conviction, true);
                }
                Output::DropLateProof(culprit) => {
                    self.untold.remove(&culprit);
                    self.keeper.late_proofs.discard(culprit).await;
                }
                Output::Remember(memo) => self.keeper.memos.remember(memo),
                Output::KeepTicket(ticket) => {
                    if let Some(peer) = &mut self.releases[0].peer {
                        peer.notes.keep_ticket(ticket).await;
                    }
                }
                Output::Save => match &mut self.releases[0].peer {
                    Some(peer) if peer.saved_at.is_none() => peer.saving.ask(),
                    Some(_) => {
                        self.machine.handle(self.at.now, Input::SaveEnded { damaged: Vec::new() })
                    }
                    // The next peer's download is asked for anew.
                    None => {}
                },
                Output::Free(number) => {
                    let Release { peer, numbering, .. } = &self.releases[0];
                    if let Some((peer, generation)) =
                        peer.as_ref().zip(numbering.generation(number))
                    {
                        peer.saving.free(generation).await;
                    }
                }
                Output::Unsave => {
                    if let Some(peer) = &mut self.releases[0].peer {
                        peer.saving.unsave().await?;
                    }
                }
                Output::Statements(order) => self.obey(self.first, order)?,
                Output::StatementsOf(release, order) => self.obey(release, order)?,
                Output::ReviewProofs(manifest) => self.review_proofs(&manifest),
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

    fn review_proofs(&mut self, manifest: &patchswarm_trust::Manifest) {
        let voided = self.keeper.discard_void(manifest);
        self.machine.handle(self.at.now, Input::ProofsVoided(voided));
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

    /// For the release at this place, if a save or a check of its has ended.
    pub(super) async fn take_finished(&mut self, at: usize) -> Result<(), Error> {
        let Some(finished) = self.releases[at].peer.as_mut().and_then(|it| it.finished.take())
        else {
            return Ok(());
        };
        self.credit_the_lead();
        let Release { peer: Some(peer), numbering, .. } = &mut self.releases[at] else {
            return Ok(());
        };
        let numbers = |generations: Vec<u32>| {
            Vec::from_iter(generations.into_iter().filter_map(|it| numbering.number(it)))
        };
        let damaged = match finished {
            Finished::Saved(verified) => {
                if !peer.saving.stands(verified).await? {
                    return Ok(());
                }
                peer.saved_at = Some(self.at.now.monotonic);
                let received_bytes = self.links.received() + self.mirrors.throttle.mirror_bytes();
                self.record.add(self.at.true_us, Event::Saved { received_bytes });
                let (Totals { received_bytes: swarm_bytes, mirror_bytes, .. }, confirmed) =
                    (peer.totals, peer.confirmation.is_given);
                peer.news.push(Report::Saved { swarm_bytes, mirror_bytes, confirmed });
                Vec::new()
            }
            Finished::MayOverwrite(cleared) => return peer.saving.begin_overwriting(cleared).await,
            Finished::Repaired => {
                peer.news.push(Report::Matched);
                Vec::new()
            }
            Finished::Checked(damaged) => {
                match damaged.is_empty() {
                    true => peer.news.push(Report::Matched),
                    false => self.inputs.push(Input::SaveEnded { damaged: numbers(damaged) }),
                }
                return Ok(());
            }
            Finished::ToFree(generations) => {
                self.inputs.extend(numbers(generations).into_iter().map(Input::Free));
                return Ok(());
            }
            Finished::Readable(generations) => {
                let catalogue = self.machine.node().catalogue().manifest();
                let renumbered = |it: Generation| {
                    numbering.number(it.index()).and_then(|number| it.renumbered(catalogue, number))
                };
                self.inputs
                    .extend(generations.into_iter().filter_map(renumbered).map(Input::Import));
                return Ok(());
            }
            Finished::Damaged(generations) => numbers(generations),
            Finished::Nothing => return Ok(()),
        };
        // Ahead of this turn's other inputs, any of which could lead to an `Unsave`.
        if peer.saving.take_question() {
            self.machine.handle(self.at.now, Input::SaveEnded { damaged });
        }
        self.carry_out().await
    }

    /// Tells each peer whose release lists this object.
    async fn note_damage(&mut self, number: u32) -> Result<(), Error> {
        for Release { peer, numbering, .. } in self.releases.iter_mut().filter(|it| it.stands()) {
            let Some((peer, generation)) = peer.as_mut().zip(numbering.generation(number)) else {
                continue;
            };
            if peer.saving.allow_repair().await? {
                peer.stalls.note_damage();
                peer.news.push(Report::Damaged { generation });
            } else {
                peer.news.push(Report::Changed { generation });
            }
        }
        Ok(())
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
            Event::Whole { generation: number } => {
                for Release { peer, numbering, .. } in &mut self.releases {
                    peer.iter_mut()
                        .zip(numbering.generation(number))
                        .for_each(|(peer, it)| peer.note_whole(it));
                }
                None
            }
            Event::Corrected { by_ms } => Some(Report::Corrected { by_ms }),
            Event::Imported { .. } => {
                self.mirrors.hurry();
                None
            }
            Event::ReleaseWithdrawn { release } => {
                self.find(release).into_iter().for_each(|at| self.stop_work(at));
                if self.sharing.is_some() {
                    self.rehouse();
                }
                None
            }
            Event::Withdrawn => {
                (0..self.releases.len()).for_each(|at| self.stop_work(at));
                self.mirrors.stop();
                self.make_way_for_another_node();
                None
            }
            Event::Pardoned { ref culprits } => {
                tracing::info!(count = culprits.len(), "the ledger has voided expulsions");
                self.links.admit_to_relay(culprits);
                None
            }
            Event::Slowed => Some(Report::Slowed),
            Event::Admitted => Some(Report::Admitted),
            Event::Damaged { generation } => self.note_damage(generation).await.map(|()| None)?,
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

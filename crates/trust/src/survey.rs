//! An origin's question to a random sample of the swarm, and the sample's signed answers.

use serde::{Deserialize, Serialize};

use crate::domain::{Derive, Kind, Message};
use crate::{Identity, Manifest, PeerId, Signature, Ticket, VerifyError};

/// Asks one peer in `one_in` how it is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// The signer's place in the manifest.
    pub origin: u8,
    /// Its wall clock, which names the survey.
    pub at_ms: u64,
    /// How many peers each answer stands for.
    pub one_in: u32,
    /// The studio's least speed in kbit/s, below which a player turns to the mirrors, or 0 for none.
    pub least_kbit: u32,
    /// By that origin.
    pub signature: Signature,
}

/// One peer's answer to a [`Survey`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The survey's `origin`.
    pub origin: u8,
    /// The survey's `at_ms`.
    pub at_ms: u64,
    /// Who answers.
    pub peer: PeerId,
    /// So that every answer costs an account.
    pub ticket: Ticket,
    /// What it says.
    pub standing: Standing,
    /// By that peer.
    pub signature: Signature,
}

/// What a peer says of itself. Nothing but a display may rest on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Whether it runs as a seeder.
    pub seeder: bool,
    /// Whether it holds the whole patch, verified.
    pub finished: bool,
    /// Whether its clock is refused.
    pub refused: bool,
    /// Whether keys reach it.
    pub keyed: bool,
    /// Which of a release's payloads it fetches, counting from 1, or 0 if it wants the whole patch.
    pub payload: u8,
    /// How much it holds of what it wants.
    pub percent: u8,
    /// What it has received since the survey before, from the swarm and from mirrors.
    pub bytes_per_s: u32,
    /// The percentage of that which came from origins and seeders, or through their relays.
    pub from_servers: u8,
    /// The percentage which came from mirrors.
    pub from_mirrors: u8,
    /// How much it has yet to fetch.
    pub kib_left: u32,
    /// Whether it wants more, and has had nothing for a while.
    pub stalled: bool,
    /// Whether it would take more: it downloads to no pace, and its line is not full.
    pub is_short: bool,
}

impl Survey {
    /// Signs as the manifest's origin number `origin`.
    pub fn issue(manifest: &Manifest, by: &Identity, origin: u8, at_ms: u64, one_in: u32) -> Self {
        Self { origin, at_ms, one_in, least_kbit: 0, signature: Signature([0; 64]) }
            .signed(manifest, by)
    }

    /// The same survey with this origin's signature.
    pub fn signed(self, manifest: &Manifest, by: &Identity) -> Self {
        Self { signature: by.sign(&self.question(manifest)), ..self }
    }

    /// Checks the origin's signature.
    pub fn verify(&self, manifest: &Manifest) -> Result<(), VerifyError> {
        manifest.origin_key(self.origin)?.verify(&self.question(manifest), &self.signature)
    }

    /// Drawn from the signature, so nobody can choose a key that will be picked.
    pub fn picks(&self, peer: &PeerId) -> bool {
        let mut draw = [0; 8];
        Derive::SurveyDraw.stream(&[&self.signature.0, &peer.0]).fill(&mut draw);
        u64::from_le_bytes(draw).is_multiple_of(self.one_in.into())
    }

    /// Signs an answer, which counts only if the survey [picks](Self::picks) the signer.
    pub fn answer(
        &self,
        manifest: &Manifest,
        by: &Identity,
        ticket: Ticket,
        standing: Standing,
    ) -> Answer {
        let signature = by.sign(&self.reply(manifest, standing));
        Answer {
            origin: self.origin,
            at_ms: self.at_ms,
            peer: by.id(),
            ticket,
            standing,
            signature,
        }
    }

    /// Whether a peer that was picked, and has a ticket, gave this answer to this very survey.
    pub fn accepts(&self, manifest: &Manifest, answer: &Answer) -> bool {
        let Answer { peer, ticket, standing, signature, .. } = answer;
        self.picks(peer)
            && peer.verify(&self.reply(manifest, *standing), signature).is_ok()
            && ticket.may_be_passed_on(manifest, peer)
    }

    fn reply(&self, manifest: &Manifest, standing: Standing) -> Message {
        let Standing {
            seeder,
            finished,
            refused,
            keyed,
            payload,
            percent,
            bytes_per_s,
            from_servers,
            from_mirrors,
            kib_left,
            stalled,
            is_short,
        } = standing;
        Message::new(Kind::Answer, manifest.swarm())
            .field(self.signature.0)
            .field([seeder, finished, refused, keyed].map(u8::from))
            .field([payload, percent])
            .field(bytes_per_s.to_le_bytes())
            .field([from_servers, from_mirrors])
            .field(kib_left.to_le_bytes())
            .field([stalled, is_short].map(u8::from))
    }

    fn question(&self, manifest: &Manifest) -> Message {
        Message::new(Kind::Survey, manifest.swarm())
            .field([self.origin])
            .field(self.at_ms.to_le_bytes())
            .field(self.one_in.to_le_bytes())
            .field(self.least_kbit.to_le_bytes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Digest;
    use crate::fixture::{ADMISSION, ORIGINS, Patch, STRANGER, UPLOADER, identity};

    #[test]
    fn only_an_origin_can_ask() {
        let Patch { manifest, .. } = Patch::typical();
        let survey = Survey::issue(&manifest, &identity(ORIGINS[0]), 0, 7, 625);
        assert_eq!(survey.verify(&manifest), Ok(()));
        let forged = Survey::issue(&manifest, &identity(STRANGER), 0, 7, 625);
        for false_survey in
            [Survey { one_in: 1, ..survey }, Survey { least_kbit: 1, ..survey }, forged]
        {
            assert_eq!(false_survey.verify(&manifest), Err(VerifyError::Signature));
        }
    }

    #[test]
    fn an_answer_needs_the_draw_a_ticket_and_this_very_survey() {
        let Patch { manifest, .. } = Patch::typical();
        let ask = |at_ms, one_in| Survey::issue(&manifest, &identity(ORIGINS[0]), 0, at_ms, one_in);
        let answer = |survey: &Survey, issuer| {
            let ticket = Ticket::issue(&manifest, &identity(UPLOADER).id(), &identity(issuer));
            survey.answer(&manifest, &identity(UPLOADER), ticket, Standing::default())
        };
        let (everyone, hardly_anyone) = (ask(7, 1), ask(7, u32::MAX));
        let good = answer(&everyone, ADMISSION);
        assert!(everyone.accepts(&manifest, &good));

        assert!(!hardly_anyone.accepts(&manifest, &answer(&hardly_anyone, ADMISSION)));
        assert!(!everyone.accepts(&manifest, &answer(&everyone, STRANGER)));
        assert!(!ask(8, 1).accepts(&manifest, &Answer { at_ms: 8, ..good.clone() }));
        let standing = Standing { finished: true, ..good.standing };
        assert!(!everyone.accepts(&manifest, &Answer { standing, ..good }));
    }

    #[test]
    fn the_draw_counts_a_full_launch() {
        let Patch { manifest, .. } = Patch::typical();
        let peers = Vec::from_iter((0..250_000u32).map(|n| PeerId(Digest::of(&n.to_le_bytes()).0)));
        for at_ms in 0..10 {
            let survey = Survey::issue(&manifest, &identity(ORIGINS[0]), 0, at_ms, 625);
            let picked = peers.iter().filter(|peer| survey.picks(peer)).count();
            // 400 are expected, with a standard deviation of 20.
            assert!((320..=480).contains(&picked), "{picked}");
        }
    }
}

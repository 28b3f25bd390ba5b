//! Admission to a swarm. Tickets make identities scarce, so that an expulsion costs something.

use std::sync::Arc;
use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::domain::{Derive, GamePart, Kind, Message};
use crate::{GameId, Identity, Manifest, ParseError, PatchId, PeerId, Signature, VerifyError};

const TEXT_PREFIX: &str = "patchswarm-ticket:";

/// Leave for one key to join a swarm. It is no secret: only that key can use it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Named so that a false ticket costs one signature check, however many origins there are.
    pub issuer: PeerId,
    /// What the key is admitted as, and to what.
    pub grant: Grant,
    /// Over the peer's key and the grant.
    pub signature: Signature,
}

/// What a ticket gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grant {
    /// A place in one patch's swarm.
    Player,
    /// The same, and the studio vouches that the key is a seeder's. That buys it a place near the
    /// origins and a share of every player's dials.
    Seeder,
    /// A seeder's place in the swarm of every patch whose admission key is the issuer.
    SeederOfAll,
    /// A place in the swarms of one game's releases.
    Game(Arc<GameGrant>),
    /// [`Player`](Self::Player) or, if the flag is set, [`Seeder`](Self::Seeder), with the same signature. It names its
    /// release, so that peers who lack that can verify it too.
    Release(Arc<(PatchId, bool)>),
}

/// What a ticket for a game gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GameGrant {
    /// The game.
    pub game: GameId,
    /// Whether the studio says that the key is a seeder's.
    pub is_seeder: bool,
    /// The [hashes](Self::channel_hash) of the channels whose releases it admits to. None means all.
    pub channels: Vec<[u8; 8]>,
    /// Tells the studio whose ticket it is, and means nothing to anyone else.
    pub account: Vec<u8>,
    /// The Unix time, in milliseconds, from which it admits to no further release.
    pub expires_ms: Option<u64>,
}

impl GameGrant {
    /// The most channels in a ticket, which travels in every proof.
    pub const CHANNELS_MAX: usize = 8;
    /// The most bytes in an account.
    pub const ACCOUNT_LEN_MAX: usize = 32;

    /// How a ticket names the channel whose file has this name, such as `live.channel`.
    pub fn channel_hash(name: &str) -> [u8; 8] {
        *Derive::ChannelName.hash(&[name.as_bytes()]).first_chunk().expect("a hash has 32 bytes")
    }

    /// A week after the next midnight in UTC. Sources rank a ticket by its signature, so asking for one again
    /// on the same day must give the same.
    pub fn usual_expiry_ms(now_ms: u64) -> u64 {
        const DAY_MS: u64 = 24 * 3_600_000;
        (now_ms / DAY_MS + 8) * DAY_MS
    }

    /// Whether a ticket can hold this grant.
    pub fn is_within_limits(&self) -> bool {
        self.channels.len() <= Self::CHANNELS_MAX && self.account.len() <= Self::ACCOUNT_LEN_MAX
    }

    /// The expiry is compared with the release's date, and with no clock. A download that has begun
    /// can therefore finish while the ticket service is down.
    fn admits(&self, manifest: &Manifest) -> Result<(), VerifyError> {
        let (patch, ledger) = (manifest.id(), manifest.ledger());
        let mut channels = ledger.into_iter().flat_map(|it| it.channels());
        let is_on_a_channel = channels.any(|(name, it)| {
            it.serves(patch) && self.channels.contains(&Self::channel_hash(name))
        });
        let added_ms = ledger.and_then(|it| it.release(patch)).map(|it| it.added_ms);
        // The clock that entered the release may have been ahead. A promotion then puts that right.
        let naming = ledger.into_iter().flat_map(|it| it.channels()).filter(|it| it.1.names(patch));
        let added_ms = added_ms.map(|ms| naming.map(|(_, it)| it.promoted_ms).fold(ms, u64::min));
        match self.expires_ms.zip(added_ms) {
            _ if manifest.game().is_none_or(|it| it.id() != self.game) => {
                Err(VerifyError::TicketGame)
            }
            _ if manifest.bars(&self.account) => Err(VerifyError::TicketBarred),
            _ if !self.channels.is_empty() && !is_on_a_channel => Err(VerifyError::TicketChannel),
            Some((expires_ms, added_ms)) if added_ms >= expires_ms => {
                Err(VerifyError::TicketExpired)
            }
            _ => Ok(()),
        }
    }
}

impl Grant {
    fn text(&self) -> String {
        match self {
            Self::Player => String::new(),
            Self::Seeder => "seeder:".into(),
            Self::SeederOfAll => "seeder-of-all:".into(),
            Self::Release(grant) => format!("release:{}:{}:", grant.0, grant.1),
            Self::Game(grant) => {
                format!("game:{}:", hex::encode(postcard::to_stdvec(grant).expect("plain data")))
            }
        }
    }

    /// Reads the start of a ticket's text, and returns the rest too.
    fn from_text(text: &str) -> Option<(Self, &str)> {
        if let Some(text) = text.strip_prefix("release:") {
            let (release, text) = text.split_once(':')?;
            let (is_seeder, rest) = text.split_once(':')?;
            return Some((
                Self::Release(Arc::new((release.parse().ok()?, is_seeder.parse().ok()?))),
                rest,
            ));
        }
        let Some(text) = text.strip_prefix("game:") else {
            let mut grants = [Self::SeederOfAll, Self::Seeder, Self::Player].into_iter();
            return grants.find_map(|it| Some((it.clone(), text.strip_prefix(&it.text())?)));
        };
        let (digits, rest) = text.split_once(':')?;
        let bytes = hex::decode(digits).ok()?;
        let (grant, []) = postcard::take_from_bytes(&bytes).ok()? else { return None };
        Some((Self::Game(grant), rest))
    }
}

impl Ticket {
    /// Admits `peer` as a player, provided that [`verify`](Self::verify) accepts `issuer`.
    pub fn issue(manifest: &Manifest, peer: &PeerId, issuer: &Identity) -> Self {
        Self::issue_as(manifest, peer, issuer, false)
    }

    /// The same, for a player or for a `seeder`.
    pub fn issue_as(manifest: &Manifest, peer: &PeerId, issuer: &Identity, seeder: bool) -> Self {
        Self::grant(manifest, peer, issuer, if seeder { Grant::Seeder } else { Grant::Player })
    }

    /// The same, for any `grant`.
    pub fn grant(manifest: &Manifest, peer: &PeerId, issuer: &Identity, grant: Grant) -> Self {
        // Sources rank their callers by these bytes.
        let signature = issuer.sign_with_ed25519(&message(manifest, peer, &grant));
        Self { issuer: issuer.id(), grant, signature }
    }

    /// Admits `peer` to a game's releases, wherever `issuer` is their admission key.
    pub fn for_game(grant: GameGrant, peer: &PeerId, issuer: &Identity) -> Self {
        let signature = issuer.sign_with_ed25519(&game_message(peer, &grant));
        Self { issuer: issuer.id(), grant: Grant::Game(Arc::new(grant)), signature }
    }

    /// The grant of a ticket for a game, if the `admission` key has given it to `peer`.
    pub fn game_grant(&self, admission: PeerId, peer: &PeerId) -> Option<&GameGrant> {
        let Grant::Game(grant) = &self.grant else { return None };
        admission.verify(&game_message(peer, grant), &self.signature).is_ok().then_some(grant)
    }

    /// The form in which a ticket for this manifest travels. In a game's swarm, it must name what it is for.
    pub fn naming(self, manifest: &Manifest) -> Self {
        if !self.lacks_a_name(manifest) {
            return self;
        }
        Self { grant: Grant::Release(Arc::new((manifest.id(), self.is_for_seeder()))), ..self }
    }

    /// Whether the issuer vouches that the key is a seeder's.
    pub fn is_for_seeder(&self) -> bool {
        match &self.grant {
            Grant::Player => false,
            Grant::Seeder | Grant::SeederOfAll => true,
            Grant::Game(grant) => grant.is_seeder,
            Grant::Release(grant) => grant.1,
        }
    }

    /// Whether the ticket lets `peer` into the swarm now: it [verifies](Self::verify), and
    /// [covers](Self::covers) the release.
    pub fn admits(&self, manifest: &Manifest, peer: &PeerId) -> Result<(), VerifyError> {
        self.verify(manifest, peer).and_then(|()| self.covers(manifest))
    }

    /// Checks a game's ticket against the manifest's ledger: its game, its channels and its expiry.
    /// No proof depends on this. An open patch admits anyone.
    pub fn covers(&self, manifest: &Manifest) -> Result<(), VerifyError> {
        match &self.grant {
            Grant::Game(grant) if !manifest.terms().open => grant.admits(manifest),
            Grant::Release(grant)
                if !manifest.terms().open
                    && grant.0 != manifest.id()
                    && Some(grant.0) != manifest.leads_back_to() =>
            {
                Err(VerifyError::TicketSignature)
            }
            _ => Ok(()),
        }
    }

    /// [`admits`](Self::admits), as far as the ticket's own holder can tell. Only a manifest that came by a
    /// channel is sure to have a ledger that says where its release is served.
    pub fn may_admit(&self, manifest: &Manifest, peer: &PeerId) -> Result<(), VerifyError> {
        match self.admits(manifest, peer) {
            Err(VerifyError::TicketGame) if manifest.game().is_none() => Ok(()),
            Err(VerifyError::TicketChannel) if manifest.followed().is_none() => Ok(()),
            verdict => verdict,
        }
    }

    /// The ticket in the form in which it [may admit](Self::may_admit) its holder. One for a live release admits to the
    /// ways back to that too, once it names the release.
    pub fn fitted_to(&self, manifest: &Manifest, peer: &PeerId) -> Result<Self, VerifyError> {
        let Err(refusal) = self.may_admit(manifest, peer) else { return Ok(self.clone()) };
        let live =
            manifest.leads_back_to().filter(|_| self.lacks_a_name(manifest)).ok_or(refusal)?;
        let named =
            Self { grant: Grant::Release(Arc::new((live, self.is_for_seeder()))), ..self.clone() };
        named.may_admit(manifest, peer).map(|()| named).or(Err(refusal))
    }

    /// Accepts a ticket from the admission key or, if the patch is open, from any origin or from
    /// the peer itself.
    pub fn verify(&self, manifest: &Manifest, peer: &PeerId) -> Result<(), VerifyError> {
        let terms = manifest.terms();
        let is_origin = manifest.origin_index(&self.issuer).is_some();
        let may_issue = self.issuer == terms.admission
            || (terms.open && (is_origin || self.is_self_made(peer)));
        if !may_issue {
            return Err(VerifyError::TicketIssuer);
        }
        let is_well_formed = match &self.grant {
            Grant::Game(grant) => grant.is_within_limits(),
            Grant::Release(_) => manifest.has_game_swarm(),
            _ => true,
        };
        if !is_well_formed {
            return Err(VerifyError::TicketSignature);
        }
        self.issuer
            .verify(&message(manifest, peer, &self.grant), &self.signature)
            .map_err(|_| VerifyError::TicketSignature)
    }

    /// Whether `peer` signed it for itself. It could then choose the signature, so that must not
    /// give it a rank.
    pub fn is_self_made(&self, peer: &PeerId) -> bool {
        self.issuer == *peer
    }

    /// Whether `peer` can be accused under this ticket. An origin never can.
    pub fn makes_answerable(&self, manifest: &Manifest, peer: &PeerId) -> bool {
        manifest.origin_index(peer).is_none() && self.may_be_passed_on(manifest, peer)
    }

    /// Whether it [verifies](Self::verify) for everyone in the swarm, whichever release they hold. If it did only for
    /// some, the others would take whoever passed it on for a forger.
    pub fn may_be_passed_on(&self, manifest: &Manifest, peer: &PeerId) -> bool {
        !self.lacks_a_name(manifest) && self.verify(manifest, peer).is_ok()
    }

    fn lacks_a_name(&self, manifest: &Manifest) -> bool {
        manifest.has_game_swarm() && matches!(self.grant, Grant::Player | Grant::Seeder)
    }
}

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{TEXT_PREFIX}{}{}:{}", self.grant.text(), self.issuer, self.signature)
    }
}

impl FromStr for Ticket {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let parse = || {
            let text = crate::ids::trimmed(text).strip_prefix(TEXT_PREFIX)?;
            let (grant, text) = Grant::from_text(text)?;
            let (issuer, signature) = text.split_once(':')?;
            Some(Self { issuer: issuer.parse().ok()?, grant, signature: signature.parse().ok()? })
        };
        parse().ok_or(ParseError { expected: "the line that `patchswarm ticket` printed" })
    }
}

fn message(manifest: &Manifest, peer: &PeerId, grant: &Grant) -> Message {
    let (start, number) = match grant {
        Grant::Player => (Message::new(Kind::Ticket, manifest.id()), 0),
        Grant::Seeder => (Message::new(Kind::Ticket, manifest.id()), 1),
        Grant::Release(grant) => (Message::new(Kind::Ticket, grant.0), grant.1.into()),
        Grant::SeederOfAll => (Message::studio_ticket(manifest.terms().admission), 2),
        Grant::Game(grant) => return game_message(peer, grant),
    };
    start.field(peer.0).field([number])
}

fn game_message(peer: &PeerId, grant: &GameGrant) -> Message {
    Message::game(GamePart::Ticket, &(peer, grant))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{ADMISSION, ORIGINS, PUBLISHER, Patch, STRANGER, UPLOADER, identity};

    const GRANTS: [Grant; 3] = [Grant::Player, Grant::Seeder, Grant::SeederOfAll];

    #[test]
    fn origins_and_the_peer_itself_admit_only_to_an_open_patch() {
        let closed = Patch::typical();
        let peer = identity(UPLOADER).id();
        for (patch, open) in [(&closed, false), (&closed.twin(), true)] {
            let admits = |issuer| {
                let ticket = Ticket::issue(&patch.manifest, &peer, &identity(issuer));
                ticket.verify(&patch.manifest, &peer).is_ok()
            };
            assert!(admits(ADMISSION));
            assert_eq!(ORIGINS.map(admits), [open; 2]);
            assert_eq!(admits(UPLOADER), open);
            assert_eq!([PUBLISHER, STRANGER].map(admits), [false; 2]);
        }
    }

    #[test]
    fn a_ticket_serves_one_peer_and_one_patch() {
        let patch = Patch::typical();
        let peer = identity(UPLOADER).id();
        let ticket = Ticket::issue(&patch.manifest, &peer, &identity(ADMISSION));
        let refused = Err(VerifyError::TicketSignature);
        assert_eq!(ticket.verify(&patch.manifest, &identity(STRANGER).id()), refused);
        assert_eq!(ticket.verify(&patch.twin().manifest, &peer), refused);

        let home_made = Ticket::issue(&patch.manifest, &peer, &identity(UPLOADER));
        assert_eq!(
            Ticket { issuer: ticket.issuer, ..home_made }.verify(&patch.manifest, &peer),
            refused
        );
    }

    #[test]
    fn only_the_issuer_decides_who_is_a_seeder() {
        let (manifest, peer) = (Patch::typical().manifest, identity(UPLOADER).id());
        for issued in GRANTS {
            let ticket = Ticket::grant(&manifest, &peer, &identity(ADMISSION), issued.clone());
            for grant in GRANTS {
                let verdict = (grant == issued).then_some(()).ok_or(VerifyError::TicketSignature);
                assert_eq!(Ticket { grant, ..ticket }.verify(&manifest, &peer), verdict);
            }
        }
    }

    #[test]
    fn a_ticket_for_all_releases_serves_one_peer_wherever_its_issuer_admits() {
        let (first, peer) = (Patch::typical(), identity(UPLOADER).id());
        let ticket =
            Ticket::grant(&first.manifest, &peer, &identity(ADMISSION), Grant::SeederOfAll);
        assert_eq!(ticket.verify(&first.twin().manifest, &peer), Ok(()));
        assert!(ticket.verify(&first.manifest, &identity(STRANGER).id()).is_err());
        let mut terms = first.manifest.terms().clone();
        terms.admission = identity(STRANGER).id();
        let of_another_studio = Patch::publish(first.bytes, 64, terms).manifest;
        assert_eq!(ticket.verify(&of_another_studio, &peer), Err(VerifyError::TicketIssuer));
    }

    #[test]
    fn text_round_trips() {
        for grant in GRANTS {
            let ticket = Ticket { issuer: PeerId([1; 32]), grant, signature: Signature([2; 64]) };
            let line = format!("{ticket}\n");
            assert!(line[..line.len() - 3].parse::<Ticket>().is_err());
            assert_eq!(line.parse(), Ok(ticket));
        }
    }
}

//! Every message, in a form that the fuzzer can fill in and that is then signed as need be.

use arbitrary::Arbitrary;
use patchswarm_coding::Coefficients;
use patchswarm_protocol::Input;
use patchswarm_protocol::wire::{
    Address, CloseReason, Contact, Filing, Finding, Hello, Lane, Message, Request, SHARDS, Status,
    Suspect, Tally, Way,
};
use patchswarm_trust::{
    Blend, Block, ChainId, ChangeId, ChannelState, Digest, Draft, Giver, Ledger, PatchId, PeerId,
    Review, Voucher,
};

use crate::rig::{Flaw, LOG, Name, ORIGIN, OWN_PEER, PUBLISHER, Rig, id, identity, rng};

/// Those below this sign only good blocks, though they may say anything.
const FIRST_INJECTOR: Name = 4;

/// Usually one of a few neighbours, so that steps meet; now and then one of a crowd.
#[derive(Clone, Copy, Debug, Arbitrary)]
pub(super) struct Who(u8);

#[derive(Clone, Copy, Debug, Arbitrary)]
pub(super) enum Spoil {
    No,
    Bit(u8),
    /// So that it passes under the newest keys that are public.
    Forge,
}

#[derive(Debug, Arbitrary)]
pub(super) struct Mix {
    generation: u8,
    /// Few vectors, so that blocks repeat. The first is zero.
    vector: u8,
    spoil: Spoil,
}

#[derive(Debug, Arbitrary)]
pub(super) enum Words {
    Raw(Vec<u8>),
    Hello {
        ticket_of: Option<Who>,
        seeder: bool,
        isolated: bool,
        payload: u8,
    },
    Goodbye(bool),
    Status(Report),
    Route(u8),
    GetPeers,
    Peers(Vec<(Who, Option<u8>, bool)>),
    Stranded(bool, Vec<(Who, Option<u8>, bool)>),
    Have(Vec<(u8, u8)>),
    HaveAll,
    Warm(Vec<u8>),
    Request {
        generation: u8,
        blocks: u8,
        gaps: u8,
    },
    Cancel,
    Shortfall {
        generation: u8,
        blocks: u8,
    },
    Block(Mix),
    Seal(u8),
    /// From an origin with a wrong clock.
    StampAt([u64; 2]),
    GetPages {
        index: u8,
        generations: Vec<u8>,
    },
    Suspect(Who, Mix, bool, u8),
    HaveProofs(Vec<Who>),
    GetProofs(Vec<Who>),
    LackProofs(Vec<Who>),
    Proof(Who, Mix, bool),
    /// The origin lists those who have signed a bad block.
    Log(Vec<Who>),
    LogLength(u32),
    GetLog(u32),
    ExpectedWait(u32),
    Holding(Who),
    Inquiry(Who, Mix),
    /// Of the last sketch that the node sent.
    WrongChunk(u8),
    Excerpt(Who, Mix),
    GetSuspect(Who),
    SoloWait(u32),
    Wait,
    Turn,
    Slowed,
    CollectProofs(Vec<Who>),
    HurryProofs(Vec<Who>),
    /// Of one block, or of one chunk of it, with so many hops left.
    Audit(Who, Mix, Option<u8>, u8),
    /// Of the last audit that the node sent this neighbour: the true one, or else these prints.
    Review(Option<Vec<[u8; 4]>>),
    /// Of the [`ledger`] with this number.
    LedgerHead(u8),
    /// That ledger's part that the node has last asked this neighbour for, or else its first.
    LedgerPart(u8),
    GetLedger(u32),
    GetReceipt,
    GetVoucher(Option<Count>),
    Voucher(Count),
    Bookkeepers(u32, u8),
    /// With or without the taker's ticket, from an outsider or not, and by this path.
    Filing(Count, bool, bool, Vec<u8>),
    Finding(Who, Vec<Count>, Vec<u8>),
    Hurry,
}

/// A voucher. The node itself stands in for a signer or a giver that is left out.
#[derive(Debug, Arbitrary)]
pub(super) struct Count {
    signer: Option<Who>,
    giver: Option<Who>,
    is_source: bool,
    blocks: u32,
}

impl Count {
    fn signed(&self, rig: &Rig) -> Voucher {
        let [signer, giver] = [self.signer, self.giver].map(|it| it.map_or(OWN_PEER, Who::name));
        let giver = Giver::new(&id(giver), self.is_source);
        Voucher::sign(&rig.launch.manifest, &identity(signer), giver, self.blocks, 0)
    }
}

#[derive(Debug, Arbitrary)]
pub(super) struct Report {
    wall_ms: Result<i16, u64>,
    uptimes_ms: (u64, Option<u64>),
    distance: Option<u8>,
    key: bool,
    convicted: (u32, u8),
    expected_wait_ms: u32,
    serving: bool,
    home: Option<u8>,
}

impl Who {
    pub(super) fn name(self) -> Name {
        match self.0 {
            ..192 => [ORIGIN, 2, 3, 4, 5, 6][usize::from(self.0 % 6)],
            crowd => crowd.into(),
        }
    }
}

impl Spoil {
    pub(super) fn by(self, signer: Who, rig: &Rig) -> Flaw {
        match self {
            _ if signer.name() < FIRST_INJECTOR => Flaw::None,
            Self::No => Flaw::None,
            Self::Bit(at) => Flaw::Bit(at.into()),
            Self::Forge => rig.forgery(),
        }
    }
}

impl Mix {
    fn signed_by(&self, signer: Who, rig: &mut Rig) -> Block {
        let generation = u32::from(self.generation) % rig.launch.generations();
        rig.sign(signer.name(), generation, vector(self.vector), self.spoil.by(signer, rig))
    }
}

impl Words {
    /// Everything goes through the decoder, as it would from a socket.
    pub(super) fn say(self, rig: &mut Rig, who: Who, times: u8, garble: Option<(u8, u8)>) {
        let mut frame = match self {
            Self::Raw(frame) => frame,
            words => words.message(rig, who).map_or(Vec::new(), |message| message.encode().into()),
        };
        if let Some((at, xor)) = garble
            && let Some(byte) = frame.get_mut(usize::from(at))
        {
            *byte ^= xor;
        }
        let lanes = [Lane::Control, Lane::Evidence, Lane::Bulk];
        let message = lanes.into_iter().find_map(|lane| Message::decode(lane, &frame).ok());
        for _ in 0..times {
            let Some(link) = rig.link_to(who.name()) else { return };
            rig.give(message.clone().map_or(Input::Garbage(link), |m| Input::Message(link, m)));
        }
    }

    fn message(self, rig: &mut Rig, who: Who) -> Option<Message> {
        let small = |number: u8| u32::from(number % 4);
        Some(match self {
            Self::Raw(_) => return None,
            Self::Hello { ticket_of, seeder, isolated, payload } => {
                let ticket = ticket_of.map(|owner| rig.launch.ticket(owner.name()));
                Message::Hello(Hello { ticket, seeder, isolated, payload, ..Hello::default() })
            }
            Self::Goodbye(full) => {
                Message::Goodbye(if full { CloseReason::Full } else { CloseReason::Expelled })
            }
            Self::Status(report) => Message::Status(report.status(rig)),
            Self::Route(distance) => Message::Status(status(rig, Some(distance))),
            Self::GetPeers => Message::GetPeers,
            Self::Stranded(is_isolated, list) => {
                Message::Stranded { is_isolated, contacts: list.into_iter().map(contact).collect() }
            }
            Self::Peers(list) => Message::Peers(list.into_iter().map(contact).collect()),
            Self::Have(ranks) => {
                Message::Have(ranks.into_iter().map(|(g, rank)| (small(g), rank % 34)).collect())
            }
            Self::HaveAll => Message::HaveAll,
            Self::Warm(generations) => Message::Warm(generations.into_iter().map(small).collect()),
            Self::Request { generation, blocks, gaps } => {
                let gaps = (0..gaps % 34).map(vector).collect();
                Message::Request(Request { generation: small(generation), blocks, gaps })
            }
            Self::Cancel => Message::Cancel,
            Self::Shortfall { generation, blocks } => {
                Message::Shortfall { generation: small(generation), blocks }
            }
            Self::Block(mix) => Message::Block(mix.signed_by(who, rig)),
            Self::Hurry => Message::Hurry,
            Self::Seal(seal) => Message::Seal(Digest([seal; 32])),
            Self::StampAt(times) => rig.stamp(newest_seal(rig)?, times),
            Self::GetPages { index, generations } => Message::GetPages {
                chain: chain_in_use(rig),
                index: (index % 16).into(),
                generations: generations.into_iter().map(small).collect(),
            },
            Self::Suspect(signer, mix, rotten, hops_left) => {
                let block = mix.signed_by(signer, rig);
                Message::Suspect(Box::new(Suspect {
                    hops_left,
                    ..rig.launch.suspect(signer.name(), block, rotten)
                }))
            }
            Self::HaveProofs(names) => Message::HaveProofs(ids(names)),
            Self::GetProofs(names) => Message::GetProofs(ids(names)),
            Self::CollectProofs(names) => Message::CollectProofs(ids(names)),
            Self::HurryProofs(names) => Message::HurryProofs(ids(names)),
            Self::LackProofs(names) => Message::LackProofs(ids(names)),
            Self::Proof(signer, mix, column) => {
                let block = mix.signed_by(signer, rig);
                Message::Proof(Box::new(rig.launch.proof(signer.name(), &block, column.into())?))
            }
            Self::ExpectedWait(ms) => Message::ExpectedWait(ms),
            Self::SoloWait(ms) => Message::SoloWait(ms),
            Self::Wait => Message::Wait,
            Self::Turn => Message::Turn,
            Self::Slowed => Message::Slowed,
            Self::Inquiry(signer, mix) => {
                let block = mix.signed_by(signer, rig);
                rig.launch.inquiry(signer.name(), &block)
            }
            Self::WrongChunk(chunk) => rig.sent.iter().rev().find_map(|(_, sent)| match sent {
                Message::Inquiry { signer, sketch, .. } => Some(Message::WrongChunk {
                    signer: *signer,
                    salt: sketch.salt,
                    chunk: chunk.into(),
                }),
                _ => None,
            })?,
            Self::Audit(signer, mix, chunk, hops_left) => {
                let (block, chunk) = (mix.signed_by(signer, rig), chunk.map(u32::from));
                let mut blend = Blend::new(&rig.launch.manifest, block.generation, chunk)?;
                blend.add(&block.coefficients, block.payload.get(blend.range())?, [1, 2]);
                Message::Audit { audit: Box::new(blend.audit([0; 8]).0), hops_left }
            }
            Self::Review(prints) => {
                let audit = rig.sent.iter().rev().find_map(|(to, sent)| match sent {
                    Message::Audit { audit, .. } if *to == who.name() => Some(audit),
                    _ => None,
                })?;
                let bytes = rig.launch.generation(audit.generation);
                let review = prints.map(Review::Chunks);
                let review = review.or_else(|| audit.review(&rig.launch.manifest, &bytes))?;
                Message::Review { audit: audit.id(&rig.launch.manifest), review: Box::new(review) }
            }
            Self::Excerpt(signer, mix) => {
                let block = mix.signed_by(signer, rig);
                rig.launch.excerpt(signer.name(), &block, 0)
            }
            Self::GetSuspect(signer) => Message::GetSuspect(id(signer.name())),
            Self::Holding(signer) => Message::HaveSuspect(id(signer.name())),
            Self::LogLength(len) => Message::LogLengths(vec![(LOG, len)]),
            Self::LedgerHead(number) => Message::LedgerHead(ledger(rig, number).head().into()),
            Self::LedgerPart(number) => {
                let asked = rig.sent.iter().rev().find_map(|(to, sent)| match sent {
                    Message::GetLedger { offset } if *to == who.name() => Some(*offset),
                    _ => None,
                });
                Message::ledger_part(&ledger(rig, number), asked.unwrap_or(0))?
            }
            Self::GetLedger(offset) => Message::GetLedger { offset },
            Self::GetReceipt => Message::GetReceipt,
            Self::GetVoucher(last) => {
                Message::GetVoucher { period: 0, last: last.map(|it| it.signed(rig)) }
            }
            Self::Voucher(count) => Message::Voucher(count.signed(rig)),
            Self::Bookkeepers(lot, hops) => Message::Bookkeepers(vec![Way { lot, hops }; SHARDS]),
            Self::Filing(count, has_ticket, wants_clearing, path) => {
                let taker = count.signer?.name();
                Message::Filing(Box::new(Filing {
                    taker: id(taker),
                    voucher: count.signed(rig),
                    ticket: has_ticket.then(|| rig.launch.ticket(taker)),
                    sharers: 0,
                    wants_clearing,
                    path: path.into_iter().map(u64::from).collect(),
                }))
            }
            Self::Finding(taker, counts, path) => Message::Finding(Box::new(Finding {
                taker: id(taker.name()),
                evidence: counts.iter().map(|it| it.signed(rig)).collect(),
                path: path.into_iter().map(u64::from).collect(),
            })),
            Self::GetLog(from) => Message::GetLog(LOG, from),
            Self::Log(names) => {
                let mut names: Vec<_> = names.iter().map(|who| who.name()).collect();
                names.retain(|&name| rig.referee.guilty.contains(&id(name)));
                Message::Log(rig.sign_log(names).pop()?)
            }
        })
    }
}

impl Report {
    fn status(self, rig: &Rig) -> Status {
        let Self { distance, expected_wait_ms, serving, home, .. } = self;
        let near = |error_ms: i16| rig.now.wall_ms.saturating_add_signed(error_ms.into());
        Status {
            wall_ms: self.wall_ms.map_or_else(|far| far, near),
            uptime_ms: self.uptimes_ms.0,
            your_uptime_ms: self.uptimes_ms.1,
            key: (self.key && rig.next_key > 1).then(|| rig.chain.key(rig.next_key - 1).release()),
            convicted: Tally { count: self.convicted.0, sum: [self.convicted.1; 16] },
            expected_wait_ms,
            serving,
            home: home.map(home_at),
            ..status(rig, distance)
        }
    }
}

/// One of a few ledgers of the launch's game. Some follow each other, some have forked, and the third of
/// each line has two parts.
fn ledger(rig: &Rig, number: u8) -> Ledger {
    let (key, game) = (identity(PUBLISHER), rig.launch.manifest.game().expect("a patch is a game"));
    let first = Draft::new(game.clone(), ChangeId([0; 16])).sign(&key, 0).unwrap();
    (1..=number % 4).fold(first, |last, step| {
        let mut draft = Draft::after(&last, ChangeId([step + (number & 4); 16]));
        let earlier = Vec::from_iter((0..200).filter(|_| step == 2).map(|it| PatchId([it; 32])));
        for name in ["a", "b", "c"] {
            draft.set_channel(
                name,
                ChannelState { earlier: earlier.clone(), ..ChannelState::default() },
            );
        }
        draft.sign(&key, 0).unwrap()
    })
}

/// The status of a neighbour at this distance from an origin, with nothing else to tell.
fn status(rig: &Rig, distance: Option<u8>) -> Status {
    Status { distance, ..rig.plain_status() }
}

fn vector(number: u8) -> Coefficients {
    match number {
        0 => Coefficients([0; 32]),
        _ => Coefficients::random(&mut rng(number.into())),
    }
}

/// The node's own key is among them, to see what it makes of itself.
fn ids(names: Vec<Who>) -> Vec<PeerId> {
    names.into_iter().map(|who| id(if who.0 == u8::MAX { OWN_PEER } else { who.name() })).collect()
}

pub(super) fn home_at(bits: u8) -> patchswarm_protocol::wire::Home {
    patchswarm_protocol::wire::Home {
        server: (bits & 63).into(),
        symmetric: bits & 64 != 0,
        ipv6: bits > 127,
    }
}

fn contact((who, home, seeder): (Who, Option<u8>, bool)) -> Contact {
    let direct = home.is_none().then(|| ([127, 0, 0, 1], who.name()).into());
    Contact {
        peer: ids(vec![who])[0],
        address: Address { direct, home: home.map(home_at) },
        seeder,
    }
}

fn newest_seal(rig: &Rig) -> Option<Digest> {
    rig.sent.iter().rev().find_map(|(_, message)| match message {
        Message::Seal(seal) => Some(*seal),
        _ => None,
    })
}

/// The chain that the node last spoke of, which is its own if it is an origin.
fn chain_in_use(rig: &Rig) -> ChainId {
    let named = rig.sent.iter().rev().find_map(|(_, message)| match message {
        Message::Stamp(reply) => Some(reply.stamp.chain),
        Message::Key(key) | Message::Status(Status { key: Some(key), .. }) => Some(key.chain),
        _ => None,
    });
    named.unwrap_or(rig.chain.id())
}

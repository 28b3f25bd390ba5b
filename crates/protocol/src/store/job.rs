//! The jobs, and what comes of each. Drivers see neither's contents.

use std::fmt;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use patchswarm_coding::{Coefficients, GENERATION_BLOCKS};
use patchswarm_trust::{
    Audit, AuditId, Conviction, Disclosed, Excerpt, Grounds, MacKey, Page, PageId, PageKey, PeerId,
    Print, Proof, Quote, Review, SignedHeader, Sketch, Ticket,
};

use super::{
    Arrived, BackedUp, Finding, Haste, Held, Judgement, Leftover, Mixed, Order, Recipe, Refuted,
    Scratch, Screening, Solved, Store, Trial,
};
use crate::{Arrival, LinkId, Time};

/// Work for a [`Store`], and when it was given out.
pub struct Job(pub(crate) Box<Task>, pub(crate) Time);

/// What came of a [`Job`], when that was given out, and whether it [was a trial](Job::is_a_trial).
pub struct Outcome(pub(crate) Box<Done>, pub(crate) Time, pub(crate) bool);

pub(crate) enum Task {
    /// Verify a neighbour's signature and, if the block was given a slot, write it there.
    Receive { arrived: Arrived, sender: (PeerId, Option<Arc<Ticket>>), slot: Option<u8> },
    /// Try held blocks against a disclosed key.
    Check { key: Arc<MacKey>, secret: [u8; 32], page: Page, trials: Vec<Trial> },
    /// Try held blocks against a disclosed tripwire.
    Screen(Screening),
    /// Decode a full-rank set in place, if it matches the manifest.
    Solve { generation: u32, rows: Box<[Coefficients; GENERATION_BLOCKS]>, haste: Haste },
    /// Read held blocks out of their slots, to keep them as evidence.
    Recall { generation: u32, blocks: Vec<Held> },
    /// Read held blocks out of their slots, and then write the true generation over them.
    Import { generation: patchswarm_trust::Generation, blocks: Vec<Held> },
    /// Read held blocks out of the slots of a generation that is no longer fetched, and give back any memory that it has.
    Vacate { generation: u32, blocks: Vec<Held> },
    /// Copy these generations' labels from their former homes.
    Relabel(Vec<u32>),
    /// Mix, self-check and sign.
    Mix(Order),
    /// Find the generations that an earlier run left unfinished, and the blocks in so many places of the backup
    /// and on the shelf.
    Resume { places: u32, shelf: Range<u32> },
    /// Write each block to its place on the shelf.
    Shelve(Vec<(u32, Held)>),
    /// Read these places of the shelf, and empty them.
    Unshelve(Vec<u32>),
    /// Copy a block from memory to this place in the backup, or else empty the place.
    BackUp { place: u32, block: Option<(SignedHeader, Bytes)> },
    /// Hash a generation that an earlier run may have left, or else look for its coded blocks.
    Inspect { generation: u32 },
    /// Read a generation, only to see whether the read ends.
    Probe { generation: u32 },
    /// Make room in memory for a generation that has rotted in a saved patch.
    Carry { generation: u32, given_up: Option<u32> },
    /// Keep the sound blocks of a generation that has rotted.
    Salvage { generation: u32 },
    /// Compare a signed block with the true generation.
    Judge { source: Source, header: SignedHeader, payload: Bytes },
    /// Find the wrong chunk of a block that a neighbour has sketched.
    Compare { link: LinkId, signer: PeerId, sketch: Sketch },
    /// Make a proof of a neighbour's excerpt.
    Convict { link: LinkId, excerpt: Excerpt },
    /// Make an audit of blocks that no key has judged.
    Blend(Recipe),
    /// Compare a neighbour's audit with the true generation.
    Review { id: AuditId, audit: Audit },
    /// Make proofs of the blocks that are wrong by a quote, which came on this link.
    Refute { link: LinkId, quote: Quote, blocks: Vec<Held> },
    /// Verify a proof that came on this link. If a log lists its culprit, no deadline waits for it.
    Verify { link: LinkId, proof: Proof, is_listed: bool },
    /// Issue a generation's tag pages, several keys to one read.
    Tag { generation: u32, keys: Vec<Arc<PageKey>> },
    /// Write tag pages to these slots of the page file.
    WritePages(Vec<(u32, Vec<Page>)>),
    /// Read these slots of the page file, each of which should begin with this page.
    ReadPages(Vec<(u32, PageId)>),
}

/// Why a block is judged.
pub(crate) enum Source {
    /// We were sent it, and have no slot for it.
    Spare(Box<Held>),
    /// It failed a check: this neighbour's, or else our own.
    Suspect(Option<LinkId>, Arc<Grounds>),
}

pub(crate) enum Done {
    /// No block means that the signature was bad.
    Received {
        arrival: Arrival,
        held: Option<Held>,
    },
    Checked {
        grounds: Arc<Grounds>,
        findings: Vec<(Held, Finding)>,
    },
    Solved {
        generation: u32,
        solved: Solved,
    },
    /// A block without a payload has rotted.
    Recalled {
        generation: u32,
        blocks: Vec<(Held, Option<Bytes>)>,
    },
    Imported {
        generation: u32,
        blocks: Vec<(Held, Option<Bytes>)>,
    },
    Vacated(u32, Vec<(Held, Option<Bytes>)>),
    Relabelled,
    Mixed(Order, Mixed),
    /// Every generation, the unfinished ones first, and what the backup and the shelf hold.
    Resumed(Vec<u32>, Vec<BackedUp>, Vec<(u32, SignedHeader)>),
    /// Whether each block was written to its place.
    Shelved(Vec<(u32, Arrival, bool)>),
    Unshelved(Vec<(u32, Option<(SignedHeader, Bytes)>)>),
    /// This place is free for another job.
    BackedUp(u32),
    Inspected {
        generation: u32,
        intact: bool,
        leftovers: Vec<Leftover>,
    },
    Probed,
    Carried {
        generation: u32,
    },
    Judged {
        source: Source,
        header: SignedHeader,
        payload: Bytes,
        judgement: Judgement,
    },
    /// The chunk is `None` if none is wrong.
    Compared {
        link: LinkId,
        signer: PeerId,
        salt: [u8; 8],
        chunk: Option<u32>,
    },
    /// No conviction means that the excerpt was false, or good.
    Convicted {
        link: LinkId,
        conviction: Option<Conviction>,
    },
    Blended(Option<(Audit, Vec<Print>)>, Recipe),
    /// An error names the generation, which has rotted.
    Reviewed(AuditId, Result<Option<Review>, u32>),
    /// By a quote from this link, of this generation.
    Refuted(LinkId, u32, Vec<Refuted>),
    /// The generation that a sketch or an excerpt is of has rotted.
    Damaged {
        generation: u32,
    },
    /// No conviction means that the proof was false.
    Verified {
        link: LinkId,
        accused: PeerId,
        conviction: Option<Conviction>,
    },
    /// No pages means that the generation has rotted.
    Tagged {
        generation: u32,
        pages: Vec<Page>,
    },
    /// Each slot, with the pages that the disk did not take.
    PagesWritten(Vec<(u32, Vec<Page>)>),
    /// Each slot, with its pages unless it has rotted.
    PagesRead(Vec<(u32, Vec<Page>)>),
}

impl Job {
    /// Lower runs first. Verdicts and tags come before uploads, since expulsion has a deadline, and uploads
    /// before decoding, since an idle uplink is never made up for. Audits are held to a small share of the
    /// time before they become jobs, so they need not wait for a machine that may never be idle.
    pub fn priority(&self) -> u8 {
        match *self.0 {
            Task::Judge { .. }
            | Task::Convict { .. }
            | Task::Refute { .. }
            | Task::Verify { is_listed: false, .. }
            | Task::BackUp { .. }
            | Task::Shelve(_)
            | Task::Unshelve(_)
            | Task::Vacate { .. }
            | Task::Relabel(_)
            | Task::Solve { haste: Haste::InTurn, .. }
            | Task::Receive { .. } => 0,
            Task::Check { .. }
            | Task::Screen { .. }
            | Task::Compare { .. }
            | Task::Blend(_)
            | Task::Review { .. }
            | Task::ReadPages(_)
            | Task::Salvage { .. } => 1,
            Task::Tag { .. } | Task::WritePages(_) => 2,
            Task::Mix(_) | Task::Verify { .. } => 3,
            Task::Solve { .. } | Task::Recall { .. } | Task::Import { .. } => 4,
            Task::Resume { .. }
            | Task::Inspect { .. }
            | Task::Probe { .. }
            | Task::Carry { .. } => 5,
        }
    }

    /// Whether it is a step from a doubtful block towards a proof.
    pub(crate) fn is_a_trial(&self) -> bool {
        use Task::{Blend, Compare, Convict, Judge, Refute, Review};
        matches!(
            *self.0,
            Blend(_)
                | Review { .. }
                | Refute { .. }
                | Compare { .. }
                | Judge { .. }
                | Convict { .. }
        )
    }

    /// Whether it may read or write the patch. Verifying a proof takes only the manifest.
    pub fn uses_the_patch(&self) -> bool {
        !matches!(*self.0, Task::Verify { .. }) && !self.uses_the_page_file()
    }

    pub(crate) fn uses_the_page_file(&self) -> bool {
        matches!(*self.0, Task::WritePages(_) | Task::ReadPages(_))
    }

    /// Whether it may have to wait for the disk to take a write. The page file's reads go with its writes, so that
    /// they wait neither for tagging nor for a patch whose reads hang.
    pub fn writes(&self) -> bool {
        matches!(
            *self.0,
            Task::Receive { slot: Some(_), .. }
                | Task::BackUp { .. }
                | Task::Shelve(_)
                | Task::Unshelve(_)
                | Task::Relabel(_)
                | Task::Solve { .. }
                | Task::Import { .. }
                | Task::Salvage { .. }
        ) || self.uses_the_page_file()
    }

    /// Whether it decodes a generation, and holds all of that in memory meanwhile.
    pub fn decodes(&self) -> bool {
        matches!(*self.0, Task::Solve { .. })
    }

    /// Whether it only takes in one block, which costs little more than waking a thread.
    pub fn is_brief(&self) -> bool {
        matches!(*self.0, Task::Receive { .. })
    }
}

impl Store {
    /// Runs one job. An error is the disk's own, and the peer cannot go on after it.
    pub fn run(&self, job: Job, scratch: &mut Scratch) -> io::Result<Outcome> {
        let is_a_trial = job.is_a_trial();
        let done = match *job.0 {
            Task::Receive { arrived, sender, slot } => Done::Received {
                arrival: arrived.arrival(),
                held: self.receive(&arrived, sender, slot)?,
            },
            Task::Check { key, secret, page, trials } => Done::Checked {
                grounds: grounds(&page, Disclosed::Key(secret)),
                findings: self.check(&key, &page, trials, scratch)?,
            },
            Task::Screen(screening) => self.screen(screening, scratch)?,
            Task::Solve { generation, rows, haste } => {
                Done::Solved { generation, solved: self.solve(generation, &rows, haste, scratch)? }
            }
            Task::Recall { generation, blocks } => {
                Done::Recalled { generation, blocks: self.recall(blocks, scratch)? }
            }
            Task::Import { generation, blocks } => {
                let blocks = self.recall(blocks, scratch)?;
                self.write_source(generation.index(), generation.bytes())?;
                Done::Imported { generation: generation.index(), blocks }
            }
            Task::Vacate { generation, blocks } => self.vacate(generation, blocks, scratch)?,
            Task::Relabel(generations) => {
                self.relabel(&generations);
                Done::Relabelled
            }
            Task::Mix(order) => {
                let mixed = self.mix(&order, scratch)?;
                Done::Mixed(order, mixed)
            }
            Task::Inspect { generation } => self.inspect(generation, scratch)?,
            Task::Probe { generation } => self.probe(generation),
            Task::Resume { places, shelf } => self.resume(places, shelf, scratch),
            Task::Shelve(blocks) => Done::Shelved(self.shelve(blocks)),
            Task::Unshelve(places) => Done::Unshelved(self.unshelve(places, scratch)),
            Task::BackUp { place, block } => Done::BackedUp(self.back_up(place, block)),
            Task::Carry { generation, given_up } => {
                self.carry(generation, given_up);
                Done::Carried { generation }
            }
            Task::Salvage { generation } => {
                let leftovers = self.salvage(generation, scratch)?;
                Done::Inspected { generation, intact: false, leftovers }
            }
            Task::Judge { source, header, payload } => {
                let judgement = self.judge(&header, &payload, scratch)?;
                Done::Judged { source, header, payload, judgement }
            }
            Task::Compare { link, signer, sketch } => self.compare(link, signer, &sketch)?,
            Task::Convict { link, excerpt } => self.convict(link, excerpt)?,
            Task::Blend(recipe) => Done::Blended(self.blend(&recipe, scratch)?, recipe),
            Task::Review { id, audit } => Done::Reviewed(id, self.review(&audit)?),
            Task::Refute { link, quote, blocks } => {
                Done::Refuted(link, quote.generation, self.refute(&quote, &blocks, scratch)?)
            }
            Task::Verify { link, proof, .. } => Done::Verified {
                link,
                accused: proof.accused(),
                conviction: proof.verify(&self.manifest).ok(),
            },
            Task::Tag { generation, keys } => {
                Done::Tagged { generation, pages: self.tag(generation, &keys, scratch)? }
            }
            Task::WritePages(slots) => Done::PagesWritten(self.write_pages(slots)),
            Task::ReadPages(slots) => Done::PagesRead(self.read_pages(slots)),
        };
        Ok(Outcome(Box::new(done), job.1, is_a_trial))
    }

    fn convict(&self, link: LinkId, excerpt: Excerpt) -> io::Result<Done> {
        let generation = excerpt.generation;
        Ok(match self.load(generation, |bytes| excerpt.convict(&self.manifest, bytes))? {
            Some(conviction) => Done::Convicted { link, conviction },
            None => Done::Damaged { generation },
        })
    }

    fn screen(&self, screening: Screening, scratch: &mut Scratch) -> io::Result<Done> {
        let Screening { tripwire, page, blocks } = screening;
        let screen =
            |held| self.trip((&tripwire, &page), &held, scratch).map(|it| (held, it.into()));
        Ok(Done::Checked {
            grounds: grounds(&page, Disclosed::Tripwire(tripwire.release().clone())),
            findings: blocks.into_iter().map(screen).collect::<io::Result<_>>()?,
        })
    }

    fn inspect(&self, generation: u32, scratch: &mut Scratch) -> io::Result<Done> {
        let intact = self.is_intact(generation, scratch)?;
        let leftovers = if intact { Vec::new() } else { self.leftovers(generation, scratch)? };
        Ok(Done::Inspected { generation, intact, leftovers })
    }

    fn vacate(
        &self,
        generation: u32,
        blocks: Vec<Held>,
        scratch: &mut Scratch,
    ) -> io::Result<Done> {
        let blocks = self.recall(blocks, scratch)?;
        self.stop_carrying(generation);
        Ok(Done::Vacated(generation, blocks))
    }

    /// An error is an answer too.
    fn probe(&self, generation: u32) -> Done {
        self.load(generation, |_| {}).ok();
        Done::Probed
    }

    fn resume(&self, places: u32, shelf: Range<u32>, scratch: &mut Scratch) -> Done {
        let shelved = self.shelved(shelf, scratch);
        let backed_up = (0..places).filter_map(|place| self.backed_up(place, scratch));
        Done::Resumed(self.order_of_inspection(), backed_up.collect(), shelved)
    }

    fn compare(&self, link: LinkId, signer: PeerId, sketch: &Sketch) -> io::Result<Done> {
        let generation = sketch.generation;
        Ok(match self.load(generation, |bytes| sketch.wrong_chunk(&self.manifest, bytes))? {
            Some(chunk) => Done::Compared { link, signer, salt: sketch.salt, chunk },
            None => Done::Damaged { generation },
        })
    }
}

fn grounds(page: &Page, secret: Disclosed) -> Arc<Grounds> {
    Arc::new(Grounds { page: page.signed().clone(), secret })
}

impl fmt::Debug for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Job").field("priority", &self.priority()).finish_non_exhaustive()
    }
}

impl fmt::Debug for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Outcome").finish_non_exhaustive()
    }
}

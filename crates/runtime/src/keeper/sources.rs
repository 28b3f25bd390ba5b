//! The places at which a server reads a game's ledger, and what each has last given.

use patchswarm_trust::{Ledger, Memory, Relation};

/// A place at which a server reads the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Source {
    /// Its path or URL, with no password.
    pub name: String,
    /// What lies there.
    pub kind: SourceKind,
    /// Whether it is a file, the store itself or the store's direct URL. Any other URL may lead to a cache, and a
    /// cache need not tell of itself.
    pub is_direct: bool,
}

/// What a [`Source`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceKind {
    /// The named store's own ledger, which gets every change first.
    Store,
    /// A channel's file. One may have yet to be made, but not all.
    Channel,
    /// A copy beside a manifest or a key, which is not there until the game's first change.
    Copy,
}

/// How one read of a [`Source`] has ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SourceRead {
    /// The source has this ledger.
    Fresh(Ledger),
    /// A cache gives this ledger, and says that it is its own copy.
    Cached(Ledger),
    /// The source has no ledger.
    Absent,
    /// Why nothing is known.
    Failed(String),
}

/// A source, and its reads in this run.
#[derive(Debug)]
pub(super) struct Watched {
    pub(super) source: Source,
    pub(super) last: Option<SourceRead>,
    /// The [round](super::Keepers::round) in which that read began.
    pub(super) round: u64,
    /// The latest ledger that the source has ever given.
    best: Option<Ledger>,
    /// What the server held before the last read began, and once that had ended. The next read began after that.
    held: [Option<Ledger>; 2],
}

impl SourceRead {
    /// The ledger that it has brought.
    pub fn ledger(&self) -> Option<&Ledger> {
        match self {
            Self::Fresh(ledger) | Self::Cached(ledger) => Some(ledger),
            Self::Absent | Self::Failed(_) => None,
        }
    }
}

impl Watched {
    pub(super) fn new(source: Source, memory: &Memory) -> Self {
        Self { source, last: None, round: 0, best: None, held: [None, memory.ledger().cloned()] }
    }

    pub(super) fn note(&mut self, round: u64, read: SourceRead) {
        if let Some(ledger) = read.ledger()
            && self.best.as_ref().is_none_or(|best| !best.follows(ledger))
        {
            self.best = Some(ledger.clone());
        }
        (self.round, self.last) = (round, Some(read));
    }

    /// To be called once the memory has taken a read.
    pub(super) fn note_held(&mut self, memory: &Memory) {
        self.held = [self.held[1].take(), memory.ledger().cloned()];
    }

    pub(super) fn ledger(&self) -> Option<&Ledger> {
        self.last.as_ref()?.ledger()
    }

    pub(super) fn has_given_a_ledger(&self) -> bool {
        self.best.is_some()
    }

    /// Whether an absence counts as a read. With every channel gone, it is more likely that a share is not mounted.
    pub(super) fn may_be_absent(&self, all: &[Self]) -> bool {
        match self.source.kind {
            SourceKind::Store => false,
            SourceKind::Channel => all.iter().any(Self::has_given_a_ledger),
            SourceKind::Copy => true,
        }
    }

    pub(super) fn has_forked(&self, memory: &Memory) -> bool {
        let relation = self.ledger().map(|it| memory.relation_of(it));
        matches!(relation, Some(Relation::Forked | Relation::Foreign))
    }

    /// Any other source than the store may merely not have been sent the latest change. And the store may have got
    /// that just after it was read, since the studio hands each change to the origins at once.
    pub(super) fn has_gone_back(&self) -> bool {
        let expected = match self.source.kind {
            SourceKind::Store => self.held[0].as_ref(),
            SourceKind::Channel | SourceKind::Copy => self.best.as_ref(),
        };
        match (&self.last, expected) {
            (Some(SourceRead::Absent), Some(_)) => self.source.kind != SourceKind::Channel,
            (_, Some(expected)) => {
                self.ledger().is_some_and(|it| expected.follows(it) && !it.follows(expected))
            }
            (_, None) => false,
        }
    }

    /// Why this source has not made the origin sure, if it has not.
    pub(super) fn doubt(&self, memory: &Memory, all: &[Self]) -> Option<String> {
        let name = &self.source.name;
        Some(match &self.last {
            None => format!("it has yet to read {name}"),
            Some(SourceRead::Failed(why)) => format!("it cannot read {name}: {why}"),
            Some(SourceRead::Absent) if !self.may_be_absent(all) => format!("{name} is not there"),
            _ if self.has_forked(memory) => {
                format!("{name} has forked from its own ledger; run `patchswarm repair`")
            }
            _ if !self.source.is_direct => format!(
                "a cache may have answered for {name}; run `patchswarm vouch`, and give the game's store a direct \
                 URL to spare that after each reboot"
            ),
            Some(SourceRead::Cached(_)) => format!(
                "a cache gives its own copy of {name}; serve that file with no-cache, or run `patchswarm vouch`"
            ),
            Some(SourceRead::Fresh(_) | SourceRead::Absent) => return None,
        })
    }
}

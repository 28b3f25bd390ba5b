//! What the harness itself did and saw. The checker trusts this, and no peer.
//!
//! Times are microseconds on the clock that peers' records use too: the
//! machine's `CLOCK_MONOTONIC`, or the simulator's true time. The plan's time
//! `t` is `release_us + t` here.

use serde::{Deserialize, Serialize};

use crate::{PeerIndex, Release};

/// The harness's account of one run.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// The plan's time zero.
    pub release_us: u64,
    /// When the run was declared over. Whoever still ran was then stopped.
    pub end_us: u64,
    /// In order of time.
    pub entries: Vec<Entry>,
    /// All that the web mirrors sent.
    #[serde(default)]
    pub mirror_bytes: u64,
    /// When the store got each of [`Plan::later_ledgers`](crate::Plan::later_ledgers) in a launch on a
    /// channel, as far as the run came.
    #[serde(default)]
    pub ledgers_us: Vec<u64>,
    /// How the test bed itself fared; a simulation has none.
    pub machine: Option<Machine>,
}

/// Something that happened to one peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// When.
    pub at_us: u64,
    /// To whom.
    pub peer: PeerIndex,
    /// What.
    #[serde(flatten)]
    pub event: Event,
}

/// What can happen to a peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// Its process started.
    Up {
        /// The public key that it started with.
        identity: Bytes32,
    },
    /// The harness gave the process that is starting another peer's address.
    Contact {
        /// That peer.
        given: PeerIndex,
    },
    /// A running attacker took a new identity.
    Rejoined {
        /// The new public key.
        identity: Bytes32,
    },
    /// Its process ended, or was told to. The record may go on for a moment.
    Down {
        /// Why.
        how: Ending,
    },
    /// It stopped running until [`Event::Resumed`].
    Paused {
        /// Whether its clocks stand still too; a [`Event::Clock`] then comes with the resume.
        frozen: bool,
    },
    /// It runs again.
    Resumed,
    /// Its wall clock's error changed. Before the first of these it is the plan's offset.
    Clock {
        /// Its wall clock minus true time.
        error_us: i64,
    },
    /// Bytes of its stored data were flipped.
    Rot {
        /// Whether they were in its saved output, which may be wrong from now on.
        saved_output: bool,
    },
    /// All that it had stored was deleted, but for its identity.
    Wiped,
    /// Its disk went back to an earlier copy.
    RolledBack {
        /// When the copy was taken.
        to_us: u64,
    },
    /// A handshake under this key got through to `callee`. The entry is the attacker's if it made
    /// the call, and the callee's if the harness made it or watched it arrive.
    Called {
        /// The caller's key.
        key: Bytes32,
        /// Who was called.
        callee: PeerIndex,
    },
    /// An attacker that it had let in delivered a validly signed block. Only the simulator sees this.
    Delivered {
        /// The attacker's key.
        key: Bytes32,
    },
    /// Most honest packets to it were lost, while attackers offered more than its downlink carries on
    /// no link at all. Only the simulator sees this.
    Flooded {
        /// When that began.
        from_us: u64,
        /// When it ended.
        until_us: u64,
    },
    /// The harness asked it for the proof against a peer that it had suspended.
    AskedForProof {
        /// That peer's key.
        culprit: Bytes32,
    },
    /// It first named one of a beta's own objects to a neighbour, in any message. Only the simulator sees this.
    Showed {
        /// The beta.
        release: Release,
        /// The neighbour's key.
        to: Bytes32,
    },
    /// The service's ticket reached its disk.
    GotTicket,
    /// It said that its ticket does not do for a release.
    NeededTicket,
    /// Something that bears on a withdrawal. The test bed sees only receipts.
    Statements {
        /// What it was.
        seen: Seen,
    },
    /// The harness looked at a player's output path.
    Output {
        /// Why it looked.
        moment: Moment,
        /// The BLAKE3 hash of the file there; `None` if there was none.
        hash: Option<Bytes32>,
    },
    /// What the process that has just ended used, over its whole life.
    Usage {
        /// Its largest resident set.
        peak_rss_bytes: u64,
        /// User and system time.
        cpu_us: u64,
    },
}

/// What a harness sees of a peer's dealings with the ledger and with withdrawals.
///
/// A `ledger` is one of the launch's, by its number: 0 for the first, and then as in
/// [`Plan::later_ledgers`](crate::Plan::later_ledgers).
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Seen {
    /// This process was handed the true withdrawal: by a peer, a mirror, the store or its keeper, or from its disk.
    Heard,
    /// An origin's node told the publisher that it had synced that.
    Synced,
    /// An origin's keeper gave the publisher a receipt: both it and its source have this ledger.
    Receipt(u32),
    /// An origin's keeper was handed this ledger by a read of its source that began in this run. It is
    /// noted for the first read, and then whenever it changes.
    ReadSource(u32),
    /// An origin's keeper gave its node this ledger, or a player's commit was cleared under it.
    Holds(u32),
    /// It has heard, and dialled somebody.
    Dialled,
    /// It has heard, and sent a message that is no withdrawal, ledger or receipt.
    Spoke,
    /// It was asked whether this may be done.
    Question(Act),
    /// It was cleared, and this was done.
    Did(Act),
    /// It was handed a stamp that speaks for its signer, or the store's ledger.
    Confirmation {
        /// Who signed the stamp. `None` for a read of the store.
        origin: Option<PeerIndex>,
        /// The ledger that was named or read. `None` if that is none of the launch's.
        ledger: Option<u32>,
        /// How long before that it first sent the nonce, or the request.
        age_us: u64,
    },
}

/// What a player does only once it is cleared to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    /// Make the download appear.
    Save,
    /// Make the first change to its game.
    Commit,
}

/// Why a process ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// A fault asked it to stop.
    Left,
    /// A fault killed it.
    Killed,
    /// The run was over.
    RunOver,
    /// It exited unasked with this status. Zero is a player that has saved and lingered.
    Exited(i32),
    /// It died of this signal, which the harness did not send.
    Signalled(i32),
}

impl Ending {
    /// How a player ends that has heard of a withdrawal.
    pub const WITHDRAWN: Self = Self::Exited(11);
}

/// When the harness looks at an output.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Moment {
    /// The peer has just said that it saved.
    Saved,
    /// A fault has just ended its process, and not yet touched its disk.
    Killed,
    /// The run is over.
    End,
}

/// A hash or a public key, written in hex.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Bytes32(#[serde(with = "hex")] pub [u8; 32]);

/// Figures that tell a slow test bed from a slow swarm.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// The network mode, as `--net` spells it.
    pub net: String,
    /// The machine's cores.
    pub cores: usize,
    /// How many times slower than real time its clock ran, if it did. Only processor time is real then.
    #[serde(default)]
    pub slower: Option<u32>,
    /// The share of the cores that was busy, with any work at all, over the run.
    pub cpu_mean: f64,
    /// The same in the busiest second.
    pub cpu_peak: f64,
    /// The same in each second, in percent.
    #[serde(default)]
    pub cpu_percents: Vec<u8>,
    /// The share of the cores' time that a virtual machine's host took. It counts as busy above.
    #[serde(default)]
    pub stolen_mean: f64,
    /// The same in the worst second.
    #[serde(default)]
    pub stolen_peak: f64,
    /// The processor time of the harness itself, with its delay lines and its trunk.
    #[serde(default)]
    pub harness_cpu_us: u64,
    /// That of the web mirrors.
    #[serde(default)]
    pub mirror_cpu_us: u64,
    /// The seconds in which some task waited for a disk, where the kernel counts them.
    #[serde(default)]
    pub disk_wait_s: Option<f64>,
    /// The furthest behind the plan that the harness took a step.
    pub step_late_max_us: u64,
    /// In a fleet, the furthest that this machine's times may be from machine 0's.
    #[serde(default)]
    pub time_error_us: u64,
    /// Each time that it lost power.
    #[serde(default)]
    pub outages: Vec<Outage>,
    /// Each time that its own wall clock jumped.
    #[serde(default)]
    pub clock_steps: Vec<ClockStep>,
}

/// A time without power. Its times are from release.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// The harness's last sign of life.
    pub from_us: u64,
    /// When it started the peers again.
    pub until_us: u64,
    /// The players whose saved files it had hashed by then, and so put to the test.
    pub saves_before: usize,
    /// The latest of those saves.
    pub last_save_us: Option<u64>,
}

/// A jump of a machine's wall clock, which all its peers read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockStep {
    /// When, from release.
    pub at_us: u64,
    /// How far.
    pub by_us: i64,
}

impl Timeline {
    /// An empty timeline of a launch released at that time.
    pub fn new(release_us: u64) -> Self {
        Self { release_us, end_us: release_us, ..Self::default() }
    }

    /// Adds an entry, after any others of the same time or earlier.
    pub fn push(&mut self, at_us: u64, peer: PeerIndex, event: Event) {
        let place = self.entries.partition_point(|entry| entry.at_us <= at_us);
        self.entries.insert(place, Entry { at_us, peer, event });
    }
}

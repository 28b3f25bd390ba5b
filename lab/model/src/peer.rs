//! One peer and its ends of its links. Data is counted in blocks, and time in seconds.

use patchswarm_protocol::lag::Forecast;
use patchswarm_scenario::{self as scenario, Nat, Role};

use crate::book::Book;
use crate::conduct::Conduct;
pub(crate) use crate::id::Id;
use crate::pace::Pace;
use crate::physics::{HASH_RATE, Physics};
use crate::rules::ASK_PAUSE;

/// Less than this of a fluid is no block.
pub(crate) const CRUMB: f32 = 0.5;

pub(crate) struct Peer {
    pub(crate) role: Role,
    pub(crate) site: u16,
    pub(crate) nat: Nat,
    /// When its latest scans for a port began.
    pub(crate) scans: Vec<f32>,
    /// Its line, in bytes a second.
    pub(crate) up: f32,
    pub(crate) down: f32,
    pub(crate) arrives_at: f32,
    pub(crate) conduct: Conduct,

    pub(crate) running: bool,
    /// When this run's first block can come.
    pub(crate) ready_at: f32,
    pub(crate) saved_at: Option<f32>,
    pub(crate) leaves_at: f32,

    /// The blocks that a player needs in all. In an update, players trade only if they need equally many.
    pub(crate) blocks: f32,
    /// Blocks a second that it reads and hashes, and whether that waits for the last of them.
    pub(crate) hash_rate: f32,
    pub(crate) hashes_last: bool,
    /// Blocks that it has not received, and those received that wait for a key.
    pub(crate) lack: f32,
    pub(crate) held: f32,
    /// The blocks that it has had from origins and seeders.
    pub(crate) from_sources: f32,
    /// What it last told its neighbours.
    pub(crate) forecast: Forecast,
    /// Blocks a second in the last step.
    pub(crate) taking: f32,
    pub(crate) giving: f32,
    pub(crate) taking_from_players: f32,
    /// The most that it has taken in a second.
    pub(crate) best_rate: f32,
    pub(crate) pace: Option<Pace>,
    /// What its downlink carried when it was last full.
    pub(crate) capacity: Option<f32>,
    pub(crate) fed_at: f32,
    /// Handshakes and pages that its uplink must carry before any more blocks.
    pub(crate) chores: f32,
    /// The handshakes that its downlink must carry.
    pub(crate) calls: f32,
    /// Proofs come over the same links as blocks, and ahead of them.
    pub(crate) proofs: f32,
    pub(crate) received: f64,
    pub(crate) sent: f64,
    pub(crate) from_mirrors: f64,
    /// It stops serving once it has sent this much.
    pub(crate) budget: f64,

    pub(crate) links: Vec<Link>,
    /// Links to crashed peers keep their places until they time out.
    pub(crate) dead_links: Vec<DeadLink>,
    /// Honest peers ban only attackers, so each attacker keeps the bans against it.
    pub(crate) bans: Vec<Ban>,
    pub(crate) book: Book,
    pub(crate) timers: Timers,
}

/// Both ends keep the same figures, and work out every change to them alike.
pub(crate) struct Link {
    pub(crate) peer: Id,
    pub(crate) role: Role,
    pub(crate) dialled: bool,
    pub(crate) opened_at: f32,
    /// When a whole block last came, and the part of one that has come since.
    pub(crate) gave_at: f32,
    pub(crate) trickle: f32,
    pub(crate) took_at: f32,
    /// Blocks that both ends lack. What one end could give the other follows from this.
    pub(crate) neither: f32,
    /// Blocks that only they, or only we, have received, and that wait for a key.
    pub(crate) theirs_held: f32,
    pub(crate) ours_held: f32,
}

pub(crate) struct DeadLink {
    pub(crate) role: Role,
    pub(crate) dialled: bool,
    pub(crate) until: f32,
}

pub(crate) struct Ban {
    pub(crate) by: Id,
    pub(crate) until: f32,
    pub(crate) span: f32,
}

/// The mesh's timers, which start afresh with each run.
#[derive(Default)]
pub(crate) struct Timers {
    pub(crate) full_origins: Vec<Id>,
    pub(crate) origins_at: f32,
    pub(crate) ask_at: f32,
    pub(crate) ask_pause: f32,
    pub(crate) rewired_at: f32,
    pub(crate) evict_at: f32,
    pub(crate) seeders_full: u32,
    pub(crate) seeders_at: f32,
}

impl Timers {
    pub(crate) fn new(now: f32) -> Self {
        Self { ask_pause: ASK_PAUSE.0, rewired_at: now, ..Self::default() }
    }
}

impl Peer {
    pub(crate) fn new(planned: &scenario::Peer, physics: &Physics) -> Self {
        let blocks = physics.blocks * planned.changed_percent.map_or(1.0, |it| it as f32 / 100.0);
        Self {
            role: planned.role,
            site: physics.site(&planned.site),
            nat: planned.nat,
            scans: Vec::new(),
            up: (planned.up_mbit * 1e6 / 8.0) as f32,
            down: (planned.down_mbit * 1e6 / 8.0) as f32,
            arrives_at: scenario::seconds(planned.arrive_us) as f32,
            conduct: Conduct::Honest,
            running: false,
            ready_at: 0.0,
            saved_at: None,
            leaves_at: f32::INFINITY,
            blocks,
            hash_rate: physics.in_blocks(planned.disk_mb_s.map_or(HASH_RATE, |it| it as f32 * 1e6)),
            hashes_last: planned.hashes_last,
            lack: if planned.role == Role::Player { blocks } else { 0.0 },
            held: 0.0,
            from_sources: 0.0,
            forecast: Forecast::default(),
            taking: 0.0,
            giving: 0.0,
            taking_from_players: 0.0,
            best_rate: 0.0,
            pace: None,
            capacity: None,
            fed_at: 0.0,
            chores: 0.0,
            calls: 0.0,
            proofs: 0.0,
            received: 0.0,
            sent: 0.0,
            from_mirrors: 0.0,
            budget: planned
                .upload_copies
                .map_or(f64::INFINITY, |it| it * f64::from(physics.blocks)),
            links: Vec::new(),
            dead_links: Vec::new(),
            bans: Vec::new(),
            book: Book::new(planned.role),
            timers: Timers::default(),
        }
    }

    pub(crate) fn is_hungry(&self) -> bool {
        self.lack > 0.0
    }

    pub(crate) fn is_honest(&self) -> bool {
        self.conduct == Conduct::Honest
    }

    pub(crate) fn serves(&self) -> bool {
        self.sent + f64::from(CRUMB) < self.budget
    }

    pub(crate) fn is_linked(&self, other: Id) -> bool {
        self.links.iter().any(|link| link.peer == other)
    }

    pub(crate) fn is_banned(&self, by: Id, now: f32) -> bool {
        self.bans.iter().any(|ban| ban.by == by && ban.until > now)
    }

    /// Links that it believes it has.
    pub(crate) fn degree(&self) -> usize {
        self.links.len() + self.dead_links.len()
    }

    pub(crate) fn count(&self, role: Role, dialled_only: bool) -> usize {
        let live = self.links.iter().map(|link| (link.role, link.dialled));
        let dead = self.dead_links.iter().map(|link| (link.role, link.dialled));
        live.chain(dead).filter(|&(has, dialled)| has == role && (dialled || !dialled_only)).count()
    }
}

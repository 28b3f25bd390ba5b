//! The scenario file, key for key. `scenarios/README.md` explains each.

use std::fmt;
use std::str::FromStr;

use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::{Hotfix, Line};

/// One launch: the patch, who takes part, their links and what goes wrong.
///
/// A fleet's summaries carry it as postcard, which cannot read it if a field is skipped when empty.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Names the launch in reports.
    pub name: String,
    /// The source of every random choice.
    pub seed: u64,
    /// The patch's size.
    pub patch_mib: f64,
    /// The time between two key disclosures.
    pub key_interval_s: f64,
    /// A clock further off than this is refused.
    pub max_skew_s: f64,
    /// The run ends here at the latest.
    pub deadline_s: f64,
    /// The report also gives figures for only the players who arrive after this.
    pub warm_up_s: Option<f64>,
    /// The deadline that the publisher signs, to which paid sources are paced.
    pub due_s: Option<f64>,
    /// How much traffic a link queues before it drops, in time at its rate.
    #[serde(default = "default_buffer_ms")]
    pub buffer_ms: f64,
    /// Whether the publisher lists all seeders, with their sites as regions.
    #[serde(default)]
    pub seeder_list: bool,
    /// Whether the origins name three time servers. By default they do if one of
    /// those has a fault, or an origin's own clock is ever wrong.
    pub time_service: Option<bool>,
    /// Whether refused peers correct their clocks, as the product's do by default. Otherwise they wait.
    #[serde(default)]
    pub correct_clocks: bool,
    /// Whether the patch is a game's release on a channel, which servers and players follow. A hotfix implies it.
    #[serde(default)]
    pub channel: bool,
    /// Whether origins run the studio's service, at which seeders enrol and players log in. It implies a channel and a list of seeders.
    #[serde(default)]
    pub service: bool,
    /// Who takes part.
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
    /// Delay and loss between sites.
    #[serde(default, rename = "link")]
    pub links: Vec<Link>,
    /// What goes wrong.
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    /// What goes wrong with the time servers.
    #[serde(default, rename = "time_fault")]
    pub time_faults: Vec<TimeFault>,
    /// Each time that the publisher takes the patch back, or somebody pretends to.
    #[serde(default, rename = "withdrawal")]
    pub withdrawals: Vec<Withdrawal>,
    /// Each other change of the game's ledger.
    #[serde(default, rename = "change")]
    pub changes: Vec<Change>,
    /// Each later release, in order.
    #[serde(default, rename = "hotfix")]
    pub hotfixes: Vec<Hotfix>,
}

impl Scenario {
    /// What `buffer_ms` is unless given: a home modem's queue, roughly.
    pub const DEFAULT_BUFFER_MS: f64 = 100.0;
}

/// Peers that are alike but for their arrival times.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// Its peers are named `NAME-0`, `NAME-1` and so on.
    pub name: String,
    /// What its peers do.
    pub role: Role,
    /// How many there are.
    pub count: usize,
    /// Each peer's uplink.
    pub up_mbit: f64,
    /// Each peer's downlink.
    pub down_mbit: f64,
    /// Where they are, for [`Link`]s.
    #[serde(default = "default_site")]
    pub site: String,
    /// The span in which they arrive.
    #[serde(default)]
    pub arrive_s: [f64; 2],
    /// How arrivals spread over that span.
    #[serde(default)]
    pub arrive_shape: ArriveShape,
    /// These players have an older version, since which this much of the game has changed.
    pub changed_percent: Option<f64>,
    /// How long a player stays after saving; by default, to the end.
    pub linger_s: Option<f64>,
    /// Whether players go on to change their game once they have saved, which takes a yes.
    #[serde(default)]
    pub commits: bool,
    /// Whether these players follow the beta channel. Only their tickets admit to it.
    #[serde(default)]
    pub beta: bool,
    /// Players stop serving once they have sent the patch this many times over. At zero they never serve.
    pub upload_copies: Option<f64>,
    /// Mirrors make up what the swarm would not deliver within this long of each start.
    pub goal_s: Option<f64>,
    /// Mirrors make up what the swarm falls short of this rate.
    pub min_mbit: Option<f64>,
    /// What each player's disk reads or writes, in 10^6 bytes a second. By default all stays in the page cache.
    pub disk_mb_s: Option<f64>,
    /// Whether they hash the patch only after its last byte, as players do on any system but Linux.
    #[serde(default)]
    pub hashes_last: bool,
    /// How wrong their wall clocks are.
    #[serde(default)]
    pub clock_offset_s: f64,
    /// The home router in front of each.
    #[serde(default)]
    pub nat: Nat,
    /// The protocol by which that router forwards a port to a peer that asks, as these do.
    pub port_mapping: Option<PortMapping>,
    /// Whether they also have IPv6, with a firewall that lets in only replies, and no NAT.
    #[serde(default)]
    pub ipv6: bool,
    /// Whether their network lets no UDP through.
    #[serde(default)]
    pub udp_blocked: bool,
    /// What their lines do to packets.
    #[serde(default)]
    pub line: Line,
    /// Peers whose groups give the same name here have one IP address, and a port each.
    pub address: Option<String>,
    /// What they do wrong; by default, nothing.
    pub attack: Option<AttackKind>,
    /// They behave honestly until then.
    pub attack_from_s: Option<f64>,
    /// Bad blocks or messages a second; by default, as many as they can.
    pub attack_per_s: Option<f64>,
    /// How many tickets each has, if the attack [has many](AttackKind::has_many_tickets).
    pub tickets: Option<usize>,
}

/// The path between two sites, or within one that is named twice.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    /// Its ends, in either order.
    pub sites: [String; 2],
    /// The round trip, half of it each way.
    #[serde(default)]
    pub rtt_ms: f64,
    /// Packets lost, each way.
    #[serde(default)]
    pub loss_percent: f64,
}

/// An outage of some time servers, or a false time that they tell.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimeFault {
    /// When it begins.
    pub at_s: f64,
    /// How long it lasts; by default, to the end.
    pub for_s: Option<f64>,
    /// Which servers, counted from 0.
    pub servers: Vec<usize>,
    /// How far ahead the time is that they tell; by default they do not answer.
    pub by_s: Option<f64>,
    /// The origins that it strikes; by default, all.
    pub group: Option<String>,
}

/// Something that goes wrong, before its victims are drawn.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// When it first strikes.
    pub at_s: f64,
    /// What happens.
    pub kind: FaultKind,
    /// The group that victims are drawn from.
    pub group: String,
    /// How many are drawn; by default, all.
    pub count: Option<usize>,
    /// When it is undone; by default, never.
    pub for_s: Option<f64>,
    /// How often it repeats with new victims; by default, it does not.
    pub every_s: Option<f64>,
    /// How far a `clock_step` jumps.
    pub by_s: Option<f64>,
    /// What a `starve` leaves each victim.
    pub cores: Option<f64>,
    /// Whole groups on the victims' side of a `partition`.
    #[serde(default)]
    pub groups: Vec<String>,
    /// The group that the victims of an `unlink` cannot reach.
    pub from: Option<String>,
}

/// A withdrawal of the patch.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Withdrawal {
    /// When it is signed.
    pub at_s: f64,
    /// The publisher calls this many origins, from the first on, until each has given a receipt; by default, all.
    pub origins: Option<usize>,
    /// When the mirrors get it; by default, never.
    pub upload_s: Option<f64>,
    /// When the store gets it, which is every origin's source; by default, never.
    pub store_s: Option<f64>,
    /// Whether a stranger has signed it, and shows it to every peer that is running.
    #[serde(default)]
    pub forged: bool,
}

/// A change of the game's ledger that withdraws nothing.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// When it is signed.
    pub at_s: f64,
    /// As in [`Withdrawal::origins`].
    pub origins: Option<usize>,
    /// As in [`Withdrawal::store_s`].
    pub store_s: Option<f64>,
    /// Whether it promotes another release on the players' channel. Otherwise their release stays live.
    #[serde(default)]
    pub replaces: bool,
}

/// A peer's part in the launch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// One of the studio's servers.
    Origin,
    /// Starts with the patch.
    Seeder,
    /// Wants the patch.
    Player,
    /// A web server that holds the patch. It is no peer: see [`crate::Plan::mirrors`].
    Mirror,
}

/// How arrivals spread over their span.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ArriveShape {
    /// Evenly.
    #[default]
    Uniform,
    /// With a density that falls linearly to zero.
    Front,
}

/// A kind of home router.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Nat {
    /// The peer has a public address.
    #[default]
    None,
    /// One public port for all destinations; only replies get in.
    Cone,
    /// A new public port for each destination; only replies get in.
    Symmetric,
}

/// How a peer asks its router for a port.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum PortMapping {
    /// RFC 6887.
    Pcp,
    /// RFC 6886.
    NatPmp,
    /// The Internet Gateway Device protocol.
    Upnp,
}

/// What a [`Fault`] does to its victims.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// They are asked to stop.
    Leave,
    /// They are killed.
    Crash,
    /// They are killed, and lose all but their identity.
    Wipe,
    /// They are killed, and their disk goes back to an earlier copy.
    Rollback,
    /// Bytes of their stored data are flipped while they run.
    Rot,
    /// They stop running, while their clocks go on.
    Pause,
    /// They stop running, and so do their clocks.
    Freeze,
    /// Their wall clock jumps.
    ClockStep,
    /// They reach only each other.
    Partition,
    /// They cannot reach one group.
    Unlink,
    /// Their machines have little processor time for them.
    Starve,
    /// Their NATs forget all UDP flows, and give them other outside ports.
    NewPort,
}

/// What an attacker does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum AttackKind {
    /// Uploads wrong payloads.
    Corrupt,
    /// Uploads true payloads under false coding vectors.
    WrongCoefficients,
    /// Uploads forgeries that pass under the keys disclosed so far.
    StaleKey,
    /// Spoils the tags and keys that it forwards.
    TagPollution,
    /// Accuses honest peers.
    Frame,
    /// Fills its neighbours' memory.
    Flood,
    /// Uploads valid blocks that add nothing.
    Useless,
    /// Takes requests, then stalls.
    Withhold,
    /// Corrupts, and returns under a new identity once expelled.
    Rejoin,
    /// Tries to take all of a peer's links.
    Eclipse,
    /// Lies about the time, and delays what carries it.
    TimeLie,
    /// Alternates between behaving and attacking.
    OnOff,
    /// Several attacks at once.
    Mixed,
    /// Repeats what its neighbours know already.
    Nag,
    /// Holds places and offers, and uses none.
    Squat,
    /// Draws requests, and answers late that it has nothing new.
    Tease,
    /// Forwards stamps that are of use to its neighbours, but not to theirs.
    Pad,
    /// Takes the places of origins and seeders with all its tickets, and hardly uses them.
    Hoard,
    /// The same, and players' places too.
    HoardAll,
    /// Has each ticket ask origins and seeders about blocks that do not exist.
    Inquire,
    /// Has each ticket call the origins again and again, to be introduced to newcomers.
    Redial,
    /// Introduces peers that do not exist, at a third party's address.
    Reflect,
    /// Has each ticket send one bad block, so that thousands must be expelled.
    Burn,
    /// Claims the patch, sends none of it, and calls again before that costs it the link.
    Stonewall,
    /// Follows one bad block with useless ones, to push it out of its victim's memory.
    Bury,
    /// Refuses its requests while it says for a moment that it does not serve.
    Shuffle,
    /// Sends only bad blocks, just often enough to keep its turn.
    Drip,
    /// Calls only to say that it is full.
    FeignFull,
    /// Has each ticket download from every seeder without end, as a newcomer, whom they serve first.
    Leech,
    /// Asks about the objects of a closed channel or of a withdrawn release, in every way.
    Pry,
    /// Keeps changing its list of releases, and their slots.
    Relist,
    /// Uploads wrong payloads under dates that might keep their proofs from holding.
    Misdate,
}

impl AttackKind {
    /// Every attack.
    pub const ALL: [Self; 32] = [
        Self::Corrupt,
        Self::WrongCoefficients,
        Self::StaleKey,
        Self::TagPollution,
        Self::Frame,
        Self::Flood,
        Self::Useless,
        Self::Withhold,
        Self::Rejoin,
        Self::Eclipse,
        Self::TimeLie,
        Self::OnOff,
        Self::Mixed,
        Self::Nag,
        Self::Squat,
        Self::Tease,
        Self::Pad,
        Self::Hoard,
        Self::HoardAll,
        Self::Inquire,
        Self::Redial,
        Self::Reflect,
        Self::Burn,
        Self::Stonewall,
        Self::Bury,
        Self::Shuffle,
        Self::Drip,
        Self::FeignFull,
        Self::Leech,
        Self::Pry,
        Self::Relist,
        Self::Misdate,
    ];

    /// Whether one process makes this attack under many keys, and runs no honest node.
    pub fn has_many_tickets(self) -> bool {
        use AttackKind::*;
        matches!(self, Hoard | HoardAll | Inquire | Redial | Reflect | Burn | Leech)
    }
}

impl FromStr for AttackKind {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(name.into_deserializer())
    }
}

/// Prints each value as a scenario file spells it.
macro_rules! display_as_spelled {
    ($($name:ty),*) => {$(
        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.serialize(f)
            }
        }
    )*};
}
display_as_spelled!(Role, Nat, FaultKind, AttackKind);

fn default_buffer_ms() -> f64 {
    Scenario::DEFAULT_BUFFER_MS
}

fn default_site() -> String {
    "main".into()
}

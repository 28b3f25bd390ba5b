//! The enrolled seeders. Each tells one server that it lives, and the servers share what they have heard.
//!
//! A heartbeat is a signed `POST /v1/seeders`, to the server that the seeder's key picks. The answer says when the
//! next is due, and a seeder stays listed for twice that and 12 s. It is listed only once it serves a whole release,
//! and a TCP connection to its port has worked. Each server publishes the union of what all have heard, so one that no
//! seeder reaches empties no list.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use patchswarm_monitor as monitor;
use patchswarm_trust::{ListedSeeder, PeerId, SeederList};
use serde::{Deserialize, Serialize};

/// The time between a seeder's heartbeats in a small fleet, and how many a large fleet sends a second.
const BEAT_MIN: Duration = Duration::from_secs(3);
const BEATS_PER_S: u32 = 500;

/// A seeder stays listed for so many of those times, and for this long besides, in which it can find that
/// its server hangs and turn to another.
const LEASE: (u32, Duration) = (2, Duration::from_secs(12));

/// A seeder that has fallen silent is counted as lost for this long.
const LOST_FOR_MS: u64 = 15 * 60_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fleet(pub(crate) BTreeMap<PeerId, Member>);

/// Times are Unix milliseconds, and rates bytes a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Member {
    pub(crate) region: String,
    /// Once it serves, and a call there has been answered.
    pub(crate) address: Option<SocketAddr>,
    pub(crate) heard_ms: u64,
    pub(crate) until_ms: u64,
    pub(crate) has_left: bool,
    pub(crate) bytes_per_s: u64,
    pub(crate) capacity: u64,
    pub(crate) has_limit: bool,
}

/// It is taken every second, so that no heartbeat costs a pass over the fleet.
#[derive(Default)]
pub(crate) struct Headcount {
    /// With those that are lost. If their loss quickened the others' heartbeats, a full line would stay full.
    known: usize,
    living: usize,
    /// Those of the living.
    regions: BTreeSet<String>,
}

/// The time between each seeder's heartbeats, in a fleet of this size.
pub(crate) fn beat(seeders: usize) -> Duration {
    BEAT_MIN.max(Duration::from_secs(1) * seeders as u32 / BEATS_PER_S)
}

pub(crate) fn lease(beat: Duration) -> Duration {
    beat * LEASE.0 + LEASE.1
}

impl Headcount {
    /// By what this server has heard itself, and what the `others` have.
    pub(crate) fn of(own: &Fleet, others: &Fleet, now_ms: u64) -> Self {
        let later = |(key, ours)| match others.0.get(key) {
            Some(theirs) => std::cmp::max_by_key(ours, theirs, |it| it.heard_ms),
            None => ours,
        };
        let theirs_alone = others.0.iter().filter(|it| !own.0.contains_key(it.0)).map(|it| it.1);
        let mut count = Self::default();
        for member in own.0.iter().map(later).chain(theirs_alone).filter(|it| !it.has_left) {
            count.known += 1;
            if member.lives(now_ms) {
                count.note_living(&member.region);
            }
        }
        count
    }

    /// Counts a seeder that no server has lately heard, unless a list could not hold it.
    pub(crate) fn admit(&mut self, region: &str) -> bool {
        let has_room = self.living < SeederList::SEEDERS_MAX
            && (self.regions.contains(region) || self.regions.len() < SeederList::REGIONS_MAX);
        if has_room {
            self.known += 1;
            self.note_living(region);
        }
        has_room
    }

    /// The time between each seeder's heartbeats. One server can take them all, as it must when the others are down.
    pub(crate) fn beat(&self) -> Duration {
        beat(self.known)
    }

    fn note_living(&mut self, region: &str) {
        self.living += 1;
        if !self.regions.contains(region) {
            self.regions.insert(region.into());
        }
    }
}

impl Member {
    pub(crate) fn state(&self, now_ms: u64) -> &'static str {
        match self.address {
            _ if self.has_left => "left",
            _ if self.until_ms <= now_ms => "lost",
            Some(_) => "listed",
            None => "unlisted",
        }
    }

    pub(crate) fn lives(&self, now_ms: u64) -> bool {
        !self.has_left && self.until_ms > now_ms
    }
}

impl Fleet {
    /// Takes whatever the `other` has heard later.
    pub(crate) fn merge(&mut self, other: &Self) {
        for (key, theirs) in &other.0 {
            if self.0.get(key).is_none_or(|ours| ours.heard_ms < theirs.heard_ms) {
                self.0.insert(*key, theirs.clone());
            }
        }
    }

    pub(crate) fn forget_the_old(&mut self, now_ms: u64) {
        self.0.retain(|_, it| now_ms < it.until_ms.saturating_add(LOST_FOR_MS));
    }

    /// Whether a call to this seeder has been answered there. That holds after its lease has run out: when the servers
    /// return from an outage, calls to the whole fleet would be lost in the crowd, and each would unlist a sound seeder.
    pub(crate) fn has_reached(&self, key: &PeerId, address: SocketAddr) -> bool {
        self.0.get(key).is_some_and(|it| !it.has_left && it.address == Some(address))
    }

    /// The seeders to list, with their regions. Those that were heard last come first.
    ///
    /// No lease runs out while nobody at all is heard. It is then more likely the servers that are cut off, and
    /// newcomers need the list most. The seeders stay on it until they are forgotten.
    pub(crate) fn listed(&self, now_ms: u64) -> Vec<(&str, ListedSeeder)> {
        let now_ms = self.0.values().map(|it| it.heard_ms).max().unwrap_or(0).min(now_ms);
        let mut members = Vec::from_iter(self.0.iter().filter(|(_, it)| it.lives(now_ms)));
        members.sort_by_key(|(_, it)| std::cmp::Reverse(it.heard_ms));
        let members = members.into_iter();
        members
            .filter_map(|(&key, it)| {
                Some((it.region.as_str(), ListedSeeder { key, address: it.address? }))
            })
            .collect()
    }

    pub(crate) fn by_region(&self, now_ms: u64) -> BTreeMap<String, monitor::Fleet> {
        let mut regions = BTreeMap::<String, monitor::Fleet>::new();
        for member in self.0.values().filter(|it| !it.has_left) {
            let (&Member { bytes_per_s, capacity, has_limit, .. }, none) =
                (member, monitor::Fleet::default());
            let one = match (member.lives(now_ms), member.address) {
                (false, _) => monitor::Fleet { lost: 1, ..none },
                (true, None) => monitor::Fleet { unlisted: 1, ..none },
                (true, Some(_)) => monitor::Fleet {
                    listed: 1,
                    bytes_per_s,
                    capacity,
                    unlimited: (!has_limit).into(),
                    most_sent: if has_limit { 0 } else { capacity },
                    ..none
                },
            };
            let sum = regions.entry(member.region.clone()).or_default();
            *sum = [*sum, one].into_iter().sum();
        }
        regions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fleet(members: &[(u8, u64, bool)]) -> Fleet {
        let member = |&(key, heard_ms, has_left): &(u8, u64, bool)| {
            let (region, address) = (format!("r{key}"), Some(([127, 0, 0, key], 1).into()));
            let (until_ms, bytes_per_s, capacity, has_limit) = (heard_ms + 10, 1, 2, true);
            (
                PeerId([key; 32]),
                Member {
                    region,
                    address,
                    heard_ms,
                    until_ms,
                    has_left,
                    bytes_per_s,
                    capacity,
                    has_limit,
                },
            )
        };
        Fleet(members.iter().map(member).collect())
    }

    #[test]
    fn a_seeder_is_listed_while_any_server_hears_it_and_is_lost_only_if_it_fell_silent() {
        let mut ours = fleet(&[(1, 0, false), (2, 0, false), (3, 8, false), (4, 11, false)]);
        ours.merge(&fleet(&[(2, 8, false), (3, 9, true), (4, 1, true)]));
        assert_eq!(Vec::from_iter(ours.listed(12).iter().map(|it| it.0)), ["r4", "r2"]);
        let all: monitor::Fleet = ours.by_region(12).into_values().sum();
        assert_eq!((all.listed, all.lost, all.capacity), (2, 1, 4));
    }

    #[test]
    fn servers_that_hear_no_seeder_keep_the_list_as_it_was_until_they_forget_them() {
        let mut ours = fleet(&[(1, 0, false), (2, 20, false), (3, 22, false), (4, 21, true)]);
        assert_eq!(Vec::from_iter(ours.listed(60_000).iter().map(|it| it.0)), ["r3", "r2"]);
        ours.forget_the_old(LOST_FOR_MS + 40);
        assert!(ours.listed(LOST_FOR_MS + 40).is_empty());
    }

    #[test]
    fn a_seeder_that_fell_silent_is_not_called_again_but_one_that_left_or_moved_is() {
        let ours = fleet(&[(1, 0, false), (2, 0, true)]);
        let reached =
            |(key, host)| ours.has_reached(&PeerId([key; 32]), ([127, 0, 0, host], 1).into());
        assert_eq!([(1, 1), (1, 9), (2, 2), (3, 3)].map(reached), [true, false, false, false]);
    }

    #[test]
    fn a_thirteenth_region_has_room_only_once_another_is_empty() {
        let full = fleet(&Vec::from_iter((0..12).map(|it| (it, it.into(), false))));
        let admits = |(name, now)| Headcount::of(&full, &Fleet::default(), now).admit(name);
        assert_eq!([("r3", 5), ("new", 5), ("new", 10)].map(admits), [true, false, true]);
        let mut count = Headcount::of(&Fleet::default(), &full, 10);
        assert_eq!(["new", "newer"].map(|it| count.admit(it)), [true, false]);
    }

    #[test]
    fn the_whole_fleet_sets_the_pace_and_lost_seeders_do_not_quicken_it() {
        let heard = |keys: std::ops::Range<u16>, heard_ms| {
            let member = fleet(&[(1, heard_ms, false)]).0.pop_first().unwrap().1;
            let key = |it: u16| PeerId(*blake3::hash(&it.to_le_bytes()).as_bytes());
            Fleet(keys.map(|it| (key(it), member.clone())).collect())
        };
        let (own, others) = (heard(0..3000, 20), heard(2000..8000, 21));
        let beat = |now_ms| Headcount::of(&own, &others, now_ms).beat().as_secs();
        assert_eq!([25, 60_000].map(beat), [16, 16]);
    }
}

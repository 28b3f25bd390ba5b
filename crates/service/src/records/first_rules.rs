//! Reads the rules in their first format, which had no numbers for orders. The time of each ban stands in for one.

use std::collections::BTreeMap;

use patchswarm_trust::{Date, PeerId};
use serde::Deserialize;

use super::rules::{AccountId, Ban, Conviction, LeastSpeed, Order, Rules, Salt};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FirstRules {
    salt: Salt,
    bans: BTreeMap<AccountId, FirstBan>,
    least_speed: Option<FirstSpeed>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstBan {
    /// When the account was last banned.
    at_ms: u64,
    culprits: BTreeMap<PeerId, FirstConviction>,
    is_by_hand: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstConviction {
    date: Option<Date>,
    is_lifted: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FirstSpeed {
    kbit: u32,
    in_place_of: u32,
}

impl From<FirstRules> for Rules {
    fn from(FirstRules { salt, bans, least_speed }: FirstRules) -> Self {
        let serial = Order(bans.values().map(|it| it.at_ms).max().unwrap_or(0).max(1));
        let least_speed = least_speed.map_or_else(LeastSpeed::default, |it| LeastSpeed {
            kbit: Some(it.kbit),
            in_place_of: it.in_place_of,
            ..LeastSpeed::default()
        });
        let bans = bans.into_iter().map(|(id, it)| (id, it.into())).collect();
        Self { version: Self::VERSION, salts: [salt].into(), serial, bans, least_speed }
    }
}

impl From<FirstBan> for Ban {
    /// An unban gets the number of the ban that it has lifted, and so outranks that in any backup.
    fn from(FirstBan { at_ms, culprits, is_by_hand }: FirstBan) -> Self {
        let at = at_ms.max(1);
        let holds = is_by_hand || culprits.values().any(|it| !it.is_lifted);
        let conviction = |(key, FirstConviction { date, is_lifted })| Conviction {
            proof: (key, date),
            order: Order(if is_lifted { at - 1 } else { at }),
            is_pardoned: false,
        };
        Self {
            banned: Order(if is_by_hand { at } else { at - 1 }),
            unbanned: Order(if holds { at - 1 } else { at }),
            convictions: culprits.into_iter().map(conviction).collect(),
        }
    }
}

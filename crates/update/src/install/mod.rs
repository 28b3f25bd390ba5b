//! Bringing a folder to a release: the player's side.
//!
//! An update is [one loop](update). The [`planner`] chooses each step from the install's [record](state), a [`scan`] of
//! the disk and the target, and these modules carry it out. A release with parts takes the loop once for each of its [`stages`].
//!
//! | step | modules |
//! | --- | --- |
//! | admit | [`admission`], by [`pin`], [`same_game`] and [`order`]; [`choosing`] notes the parts |
//! | recover, take back, turn back | [`recovery`], by what [`judging`] finds |
//! | confirm | [`quick`] |
//! | compare | [`changes`], by [`ownership`]; [`obstacles`] |
//! | stage | [`clearing`] and [`room`] fit a [`plan`] into the disk; [`staging`] and [`in_place`] run it |
//! | commit | [`commit`], with a [`permit`] |
//! | fetch | [`ahead`] |
//!
//! Every change goes through [`disk`], and every read through [`reading`].

mod admission;
mod ahead;
mod appliers;
mod aside;
mod changes;
mod choice;
mod choosing;
mod clearing;
mod commit;
mod condition;
mod context;
mod cost;
mod deadline;
mod disk;
mod download;
mod early_check;
mod faults;
mod fetched;
mod finishing;
mod flushes;
mod found;
mod freeing;
mod guards;
mod in_place;
mod judging;
mod kept_manifest;
mod later_releases;
mod linked;
mod mapping;
mod meanwhile;
mod measuring;
mod memory;
mod migrate;
mod modes;
mod notes;
mod obstacles;
mod order;
mod ownership;
mod pace;
mod parking;
mod permit;
mod pin;
mod plan;
mod planner;
mod prints;
mod profile;
mod profile_file;
mod quick;
mod readers;
mod reading;
mod record;
mod recovery;
mod reserved;
mod respelling;
mod rewrite;
mod room;
mod routes;
mod same_game;
mod scan;
mod schedule;
mod search;
pub(crate) mod shared_objects;
mod space;
mod stages;
mod staging;
mod state;
mod step;
mod taking;
#[cfg(test)]
mod tests;
mod tidying;
mod update;
mod verify;
mod web_place;

pub(crate) use ahead::{is_fetched, settle_fetch, start_preload};
pub(crate) use condition::recorded;
pub use condition::{Condition, Installed, installed};
pub(crate) use context::Wishes;
pub(crate) use cost::cost;
pub(crate) use disk::Disk;
pub(crate) use download::{Cleared, Download, News, Supply};
pub(crate) use finishing::finish_mixed;
pub(crate) use kept_manifest::kept_manifest;
pub(crate) use memory::{
    Request, cohort_of, holding_of, is_spent, keep_named_seed, keep_own_seed, memory_and_cohort_of,
    remember, under, withdrawal_in,
};
pub(crate) use pace::{POLL, Pace};
pub use pace::{Phase, Report};
pub(crate) use pin::{pin_first, pinned_publisher};
pub(crate) use profile::{Choice, Profile};
pub(crate) use stages::{fetch, run};
pub(crate) use tidying::{clear_away, clear_away_but_objects, clear_cancelled, unreserve};
pub use verify::{Fault, Problem, verify};
pub(crate) use web_place::WebPlace;

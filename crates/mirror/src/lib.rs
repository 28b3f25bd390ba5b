//! Fetches whole generations from a studio's web servers when the swarm cannot supply them.
//!
//! A mirror is any static HTTP or HTTPS server that holds the patch. It is trusted no more than a
//! peer: a generation counts only if it matches the manifest.
//!
//! | part | decides or does | touches |
//! | --- | --- | --- |
//! | [`Planner`] | whether a mirror is needed, for which generations, and which mirror | nothing |
//! | [`Client`] | the requests, through a proxy if one is set | the network |
//! | [`Mirror`] | how much to ask of one server at once, and how long to wait | nothing |
//! | [`Throttle`] | keeps mirrors and swarm together under the user's limit | the clock |
//! | [`Uplink`] | does the same for requests and acknowledgements | the clock |

mod body;
mod caches;
mod certificates;
mod client;
mod error;
mod fit;
mod mirror;
mod need;
mod passwords;
mod planner;
mod proxy;
mod ranges;
mod retry;
mod throttle;
mod uplink;

pub use client::{Call, Client, LazyClient, Reply, SmallFile, Wanted};
pub use error::{FetchError, Miss};
pub use mirror::Mirror;
pub use need::Reason;
pub use passwords::without_password;
pub use planner::{Action, Fetch, Planner, View};
pub use throttle::Throttle;
pub use uplink::Uplink;

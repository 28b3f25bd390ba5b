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
//!
//! # Failures
//!
//! A mirror that fails rests for ever longer, up to 30 s.
//!
//! | the mirror, or a proxy on the way | the client |
//! | --- | --- |
//! | cuts an answer, or sends a shorter range | goes on from the byte that it has reached |
//! | fails, or shows a portal's page, in mid-generation | keeps what has come for a while, and asks again |
//! | limits its connections | sends one request at a time, ahead of its reads of small files |
//! | sends `Retry-After` | sends that site nothing, from the whole process, for that long or five minutes |
//! | refuses or drops long answers | halves its requests, and lets them grow again |
//! | holds an answer back to scan it | says so, asks for half, and waits twice as long |
//! | trickles | hangs up, and asks for the rest |
//! | is a cold cache, which fetches a whole file for each request | first asks for the file's last byte, and waits for that |
//! | ignores ranges, or stores the file compressed | reads it from the start, while no other mirror does better |
//!
//! # Caches
//!
//! Most CDNs ignore `Cache-Control: no-cache`. So a channel, manifest or statement is asked for a second time, with a
//! random `fresh=` in the query. The copy is fresh if that brings it with no old `Age` and no sign of a hit. Any
//! other copy is still read, but confirms no release.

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
mod way;

pub use client::{Call, Client, LazyClient, Reply, SmallFile, Wanted};
pub use error::{FetchError, Miss};
pub use mirror::Mirror;
pub use need::Reason;
pub use passwords::without_password;
pub use planner::{Action, Fetch, Planner, View};
pub use throttle::Throttle;
pub use uplink::Uplink;

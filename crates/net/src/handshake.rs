//! Opens a link: TLS 1.3 with raw Ed25519 keys, one flight to a datagram. It has no socket or clock.
//!
//! | the caller sends | the callee answers |
//! | --- | --- |
//! | a call, padded | a cookie, and keeps nothing |
//! | the call again, with the cookie | its flight, which proves its key |
//! | its last flight, which proves its own key | packets of the [channel](crate::channel) |
//!
//! TCP proves an address itself, so there the first row is left out. Only the caller has a timer:
//! the callee sends nothing but one answer to one datagram.

mod callee;
mod caller;
mod datagram;
mod steps;
#[cfg(test)]
mod tests;
mod tls;
mod version_two;

pub(crate) use self::tls::only_name_in;
pub use self::{
    callee::{ANSWERS_MAX, COOKIE_PERIOD, Callee, ask_for_proof},
    caller::{Caller, Failure, LastFlight},
    datagram::{Body, Datagram, PADDED_LEN, Refusal, VERSION, answer_to_another_version},
    steps::{Calls, HANDSHAKE_MAX, Repeats, Step},
    tls::{Agreement, Identity},
};
pub use crate::{
    budget::HANDSHAKE_BYTES,
    cookies::{Cookie, Cookies},
};

//! Datagrams over TCP, for those whom UDP cannot join.
//!
//! Every origin and seeder listens on TCP, at the port that it has on UDP. A connection there is a
//! *tunnel* to the source itself, or else a seat at its *relay*, which passes datagrams on to other
//! clients by their keys. Both speak plain HTTP and then [frames](wire): what they carry is encrypted
//! from end to end, and their owners have no certificates.

mod client;
mod knock;
mod ledger;
mod rates;
mod seats;
mod server;
mod wire;

pub(crate) use self::{
    client::Clients,
    knock::{Owner, ROUND_TRIP_MAX, knock},
    server::Server,
};

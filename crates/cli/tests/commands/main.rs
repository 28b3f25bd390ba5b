//! The real binary, on loopback. The tests send signals and set limits, so they need Unix.
#![cfg(unix)]

mod accounts;
mod bad_input;
mod damage;
mod dashboard;
mod downloads;
mod embedding;
mod evidence;
mod folders;
mod harness;
mod http;
mod launcher;
mod mirrors;
mod operations;
mod orders;
mod stalls;
mod statements;
mod strangers;
mod updates;
mod web;
mod windows;

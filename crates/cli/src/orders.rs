//! How a command is steered: by signals and, with `--commands`, by a launcher through standard input.

use std::io::{BufRead, BufReader, stdin};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use patchswarm_runtime::{Controls, Error, files, on_stop_signal};

use crate::args::PeerArgs;
use crate::blocking::Blocking;
use crate::outlet::{self, EVENTS};

/// The controls of the command's work. Until a player's peer has started, others stand in for its own.
#[derive(Clone)]
pub(crate) struct Steering(Arc<Mutex<Controls>>);

impl Steering {
    /// Listens from now on, on threads that end with the process.
    pub(crate) fn start(args: &PeerArgs) -> Result<Self, Error> {
        let stand_in = Controls::new(args.limits(), args.manners(), args.goal());
        let steering = Self(Arc::new(stand_in.into()));
        let (for_signals, for_orders) = (steering.clone(), steering.clone());
        on_stop_signal(move || for_signals.stop()).map_err(Error::System)?;
        if args.commands {
            let thread = thread::Builder::new().name("commands".into());
            thread.spawn(move || for_orders.follow_orders()).map_err(Error::System)?;
        }
        Ok(steering)
    }

    pub(crate) fn controls(&self) -> Controls {
        self.held().clone()
    }

    /// The peer takes over what has been asked so far.
    pub(crate) fn hand_over(&self, peer: Controls) {
        let mut held = self.held();
        held.copy_to(&peer);
        *held = peer;
    }

    fn stop(&self) {
        self.held().stop();
        outlet::lose_patience();
    }

    fn follow_orders(&self) {
        for line in
            BufReader::new(files::decoded(Blocking(stdin()))).split(b'\n').map_while(Result::ok)
        {
            if line.trim_ascii().is_empty() {
                continue;
            }
            // So that the answer comes before any event that the order causes.
            EVENTS.offer(|| format!("{}\n", self.held().obey(&line)).into());
            if self.controls().is_stopped() {
                self.stop();
            }
        }
        // The launcher has gone, and nobody would know that this went on uploading.
        self.stop();
    }

    fn held(&self) -> MutexGuard<'_, Controls> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

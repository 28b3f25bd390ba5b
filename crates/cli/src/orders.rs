//! How a command is steered: by signals and, with `--commands`, by a launcher through standard input.

use std::io::{BufRead, BufReader, stdin};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use patchswarm_runtime::{Controls, Error, Goal, Limits, files, on_stop_signal};
use patchswarm_trust::{PeerId, Ticket};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::args::{PeerArgs, bits_per_second};
use crate::blocking::Blocking;
use crate::outlet::{self, EVENTS};

/// One line of input. docs/launcher.md describes each.
#[derive(Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
enum Order {
    Pause,
    Resume,
    SetLimits { up_mbit: Option<f64>, down_mbit: Option<f64> },
    SetGoal { deadline_s: Option<u64>, min_mbit: Option<f64> },
    SetUploading { uploading: bool },
    SetPlaying { playing: bool },
    SetUploadBudget { bytes: Option<u64> },
    FetchProof { culprit: PeerId },
    SetTicket { ticket: String },
    GoOnUnconfirmed,
    Install,
    Stop,
    Cancel,
}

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
            EVENTS.offer(|| format!("{}\n", self.answer(&line)).into());
            if self.controls().is_stopped() {
                self.stop();
            }
        }
        // The launcher has gone, and nobody would know that this went on uploading.
        self.stop();
    }

    fn answer(&self, line: &[u8]) -> Value {
        match obey(line, &self.held()) {
            Ok(command) => json!({ "event": "accepted", "command": command }),
            Err(message) => json!({ "event": "rejected", "message": message }),
        }
    }

    fn held(&self) -> MutexGuard<'_, Controls> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Returns the command's name.
fn obey(line: &[u8], controls: &Controls) -> Result<Value, String> {
    let line: Value = serde_json::from_slice(line)
        .map_err(|error| format!(r#"{error}; send lines such as {{"command":"pause"}}"#))?;
    let rate = |mbit: Option<f64>| mbit.map(bits_per_second).transpose();
    match Order::deserialize(&line).map_err(|error| error.to_string())? {
        Order::Pause => controls.pause(),
        Order::Resume => controls.resume(),
        Order::SetLimits { up_mbit, down_mbit } => {
            let limits = Limits { up: rate(up_mbit)?, down: rate(down_mbit)? };
            controls.set_limits(limits).map_err(|error| error.to_string())?;
        }
        Order::SetGoal { deadline_s, min_mbit } => {
            let deadline = deadline_s.map(Duration::from_secs);
            let goal = Goal { deadline, least_rate: rate(min_mbit)? };
            controls.set_goal(goal).map_err(|error| error.to_string())?;
        }
        Order::SetUploading { uploading } => controls.set_uploading(uploading),
        Order::SetPlaying { playing } => controls.set_playing(playing),
        Order::SetUploadBudget { bytes } => controls.set_upload_budget(bytes),
        Order::FetchProof { culprit } => controls.fetch_proof(culprit),
        Order::SetTicket { ticket } => {
            controls.set_ticket(ticket.parse::<Ticket>().map_err(|error| error.to_string())?);
        }
        Order::GoOnUnconfirmed => controls.go_on_unconfirmed(),
        Order::Install => controls.install(),
        Order::Stop => controls.stop(),
        Order::Cancel => controls.cancel(),
    }
    Ok(line["command"].clone())
}

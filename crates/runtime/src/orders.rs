//! How a launcher steers a program: by lines of JSON through a pipe, and by a ticket in a file.

use std::path::PathBuf;
use std::time::Duration;

use patchswarm_trust::{PeerId, Ticket};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{Controls, Error, Goal, Limits, bits_per_second, files};

const TICKET_LOOK_EVERY: Duration = Duration::from_millis(250);

/// One line of input. docs/guide/launchers.md describes each.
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

impl Controls {
    /// Takes each ticket that is written to this file, until the process ends.
    pub fn watch_ticket(&self, path: PathBuf) -> Result<(), Error> {
        let controls = self.clone();
        let watch = move || loop {
            files::read_ticket(&path).into_iter().for_each(|it| controls.set_ticket(it));
            std::thread::sleep(TICKET_LOOK_EVERY);
        };
        std::thread::Builder::new().spawn::<_, ()>(watch).map(drop).map_err(Error::System)
    }

    /// Carries out one line's order, and returns the `accepted` or `rejected` event.
    pub fn obey(&self, line: &[u8]) -> Value {
        match obey(line, self) {
            Ok(command) => json!({ "event": "accepted", "command": command }),
            Err(message) => json!({ "event": "rejected", "message": message }),
        }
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

//! Calls that culprits make, which the harness must know of to judge promise 3b.
//!
//! A caller's handshake ends before its callee has learnt its key. If the last packet is lost, or the
//! caller hangs up at once, the callee never does. So a call counts once the callee has answered it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use patchswarm_net::{Address, Event, Network};
use patchswarm_protocol::wire::{CloseReason, Message};
use patchswarm_protocol::{Input, LinkId};
use patchswarm_runtime::files;
use patchswarm_scenario::RunFolder;
use patchswarm_trust::PeerId;
use serde_json::json;

use crate::abuse::stranger_config;

/// How long the harness's own caller waits for its answer.
const PATIENCE: Duration = Duration::from_secs(6);

/// Shakes hands with one peer under a culprit's key, and hangs up.
#[derive(Debug, clap::Args)]
pub struct CallerArgs {
    /// The patch's manifest
    manifest: PathBuf,
    /// The culprit's key
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Whom to call
    #[arg(long, value_name = "KEY")]
    callee: PeerId,
    /// Where it listens, on this machine
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    /// The callee's record, beside which the call is noted if it gets through
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
}

/// A file with one line of JSON for each call that got through.
pub(crate) struct CallLog {
    file: File,
    key: PeerId,
    /// An attacker's calls that have had no answer yet: to whom, and when the handshake ended.
    unanswered: BTreeMap<LinkId, (PeerId, Duration)>,
}

impl CallerArgs {
    /// Makes the call.
    pub fn run(self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(self.call())
    }

    async fn call(self) -> Result<()> {
        let (manifest, key) = (files::read_manifest(&self.manifest)?, files::read_key(&self.key)?);
        let log = CallLog::beside(&self.record, key.id())?;
        let config = stranger_config(&manifest, key.to_bytes(), self.address.ip());
        let (network, mut events) = Network::bind(config).await?;
        network.dial(self.callee.0, Address { direct: Some(self.address), ..Address::default() });
        let answered = async {
            let mut linked_at = None;
            loop {
                match events.recv().await? {
                    Event::Linked { .. } => linked_at = Some(crate::monotonic()),
                    Event::Frame { .. } => return linked_at,
                    Event::DialFailed { .. } | Event::Closed { .. } => return None,
                    _ => {}
                }
            }
        };
        let linked_at = tokio::time::timeout(PATIENCE, answered).await.ok().flatten();
        log.add(self.callee, linked_at.context("nobody answered")?);
        network.shutdown().await;
        Ok(())
    }
}

impl CallLog {
    pub(crate) fn beside(record: &Path, key: PeerId) -> Result<Self> {
        let path = record.with_file_name(RunFolder::CALLS);
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(Self { file, key, unanswered: BTreeMap::new() })
    }

    /// Notes each call of an attacker's whose first answer is that it is expelled. A callee that
    /// greets it had not suspended it yet, whatever the two clocks say.
    pub(crate) fn follow(&mut self, input: &Input) {
        match input {
            Input::Linked { link, peer, dialled: true, .. } => {
                self.unanswered.insert(*link, (*peer, crate::monotonic()));
            }
            Input::Message(link, message) => {
                if let Some((callee, at)) = self.unanswered.remove(link)
                    && matches!(message, Message::Goodbye(CloseReason::Expelled))
                {
                    self.add(callee, at);
                }
            }
            Input::Closed(link) => _ = self.unanswered.remove(link),
            _ => {}
        }
    }

    fn add(&self, callee: PeerId, at: Duration) {
        let t_us = at.as_micros() as u64;
        let line = json!({ "t_us": t_us, "key": self.key, "callee": callee }).to_string() + "\n";
        // A call that goes unnoted obliges nobody, and a run that has none fails.
        (&self.file).write_all(line.as_bytes()).ok();
    }
}

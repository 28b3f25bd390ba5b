//! The handle to a running peer.

use std::sync::mpsc::channel;
use std::thread::{self, JoinHandle};

use patchswarm_net::Network;
use patchswarm_protocol::{Machine, Node, Now, Settings};
use tokio::sync::mpsc;

use crate::opened::Build;
use crate::report::Reports;
use crate::start;
use crate::swarms::Swarms;
use crate::{Code, Controls, Ending, Error, Options, Report, report_failure};

/// A peer, running on threads of its own. Dropping it stops the peer and waits for that.
#[derive(Debug)]
pub struct Peer {
    controls: Controls,
    reports: mpsc::Receiver<Report>,
    thread: Option<JoinHandle<Result<Ending, Error>>>,
}

impl Peer {
    /// Returns at once. Bad options, like every later failure, come out of [`wait`](Self::wait).
    pub fn start(options: Options) -> Result<Self, Error> {
        Self::start_in(None, options)
    }

    /// The same, but it trades as one with the other peers of these `swarms` that have releases of its game.
    pub fn start_in(swarms: Option<&Swarms>, options: Options) -> Result<Self, Error> {
        let build: Build = Box::new(|settings, now, _| Box::new(Node::new(settings, now)));
        Self::spawn(options, swarms.cloned(), build)
    }

    /// Runs another state machine than the honest one. `build` is called on the thread that runs it,
    /// within the peer's tokio runtime, unless the peer ends without needing the network.
    pub fn start_with<M: Machine + 'static>(
        options: Options,
        build: impl FnOnce(Settings, Now, &Network) -> M + Send + 'static,
    ) -> Result<Self, Error> {
        let build: Build = Box::new(|settings, now, net| Box::new(build(settings, now, net)));
        Self::spawn(options, None, build)
    }

    fn spawn(options: Options, swarms: Option<Swarms>, build: Build) -> Result<Self, Error> {
        let controls = Controls::new(options.limits, options.manners, options.goal);
        let (sender, reports) = Reports::new();
        let own_controls = controls.clone();
        let run = move || {
            let _timers = crate::platform::FineTimers::start();
            let ((watcher, let_go), is_exiting) = (channel(), options.stop_on_signals);
            let player = options.is_a_lone_player().then(|| options.clone());
            let run = start::run((options.clone(), swarms), build, own_controls, sender, watcher);
            let ending = start::on_a_runtime(&options, run).and_then(|ending| ending);
            // A refused manifest may be a stranger's, and a folder in use has a peer that works.
            if let (Some(player), Err(error)) = (&player, &ending)
                && !matches!(error.code(), Code::Manifest | Code::InUse)
                && player.check().is_ok()
            {
                report_failure(player, error.code());
            }
            // A straggling sync holds the locks, which the owner's next peer will want.
            if !is_exiting {
                let_go.recv().ok();
            }
            ending
        };
        let thread = thread::Builder::new().name("peer".into()).spawn(run);
        Ok(Self { controls, reports, thread: Some(thread.map_err(Error::System)?) })
    }

    /// Pauses, limits and stops the peer. Clone it for another thread.
    pub fn controls(&self) -> &Controls {
        &self.controls
    }

    /// Blocks until the next report. `None` means that the peer has ended.
    ///
    /// # Panics
    ///
    /// Within an asynchronous runtime; use [`report`](Self::report) there.
    pub fn next_report(&mut self) -> Option<Report> {
        self.reports.blocking_recv()
    }

    /// [`next_report`](Self::next_report), for any asynchronous runtime.
    pub async fn report(&mut self) -> Option<Report> {
        self.reports.recv().await
    }

    /// Blocks until the peer has ended and let go of its files.
    pub fn wait(mut self) -> Result<Ending, Error> {
        let thread = self.thread.take().expect("only this and dropping take the thread");
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        self.controls.stop();
        if let Some(thread) = self.thread.take() {
            thread.join().ok();
        }
    }
}

//! Runs the peers of `origin`, `seed` and `get`. A server has one for each release that it is given.

use std::sync::{Mutex, PoisonError};
use std::thread;

use patchswarm_runtime::{Controls, Ending, Error, Host, Options, Part, Peer, Report};

use crate::args::PeerArgs;
use crate::failure::Failure;
use crate::orders;
use crate::screen::{Screen, Voice};

pub(crate) fn run(
    all: Result<Vec<Options>, Error>,
    args: &PeerArgs,
    voice: Voice,
) -> Result<(), Failure> {
    args.log.install();
    let mut all = all?;
    let is_player = matches!(all[0].part, Part::Player { .. });
    patchswarm_runtime::reuse_freed_blocks();
    if is_player {
        patchswarm_runtime::share_one_heap();
    }
    let is_shared = all.len() > 1;
    if is_shared {
        let host = Host::new(all.iter().map(|options| options.manifest.clone()).collect())?;
        all.iter_mut().for_each(|options| options.host = Some(host.clone()));
    }
    let mut peers = Vec::new();
    for (place, mut options) in all.into_iter().enumerate() {
        let monitor = args.http.start_nth(&mut options, place)?;
        let screen = Screen::new(&options, voice).naming(is_shared.then(|| options.manifest.id()));
        peers.push((Peer::start(options)?, monitor, screen));
    }
    let controls: Vec<Controls> = peers.iter().map(|(peer, ..)| peer.controls().clone()).collect();
    if args.commands {
        orders::follow(controls.clone())?;
    }

    let failure = Mutex::new(None);
    thread::scope(|scope| {
        for (mut peer, monitor, mut screen) in peers {
            let (controls, failure) = (&controls, &failure);
            scope.spawn(move || {
                let mut has_started = false;
                while let Some(report) = peer.next_report() {
                    monitor.iter().for_each(|monitor| monitor.observe(&report));
                    screen.show(&report);
                    if let Report::Started { .. } = report {
                        has_started = true;
                        monitor.iter().for_each(|monitor| screen.show_http(monitor.address()));
                    }
                }
                let failed = match peer.wait() {
                    Ok(ending) => {
                        screen.show_end();
                        let is_cancelled = controls[0].is_cancelled();
                        let failure =
                            if is_cancelled { Failure::Cancelled } else { Failure::Unfinished };
                        (is_player && ending == Ending::Stopped).then_some(failure)
                    }
                    // One release that ends, as when it is withdrawn, is no reason to end the others.
                    Err(error) if has_started && is_shared => {
                        screen.show_ended(&error);
                        Some(error.into())
                    }
                    Err(error) => {
                        controls.iter().for_each(Controls::stop);
                        Some(error.into())
                    }
                };
                let mut failure = failure.lock().unwrap_or_else(PoisonError::into_inner);
                *failure = failure.take().or(failed);
            });
        }
    });
    failure.into_inner().unwrap_or_else(PoisonError::into_inner).map_or(Ok(()), Err)
}

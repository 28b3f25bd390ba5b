//! Runs the peers of `origin`, `seed` and `get`. A server has one for each release that it is given.

use std::sync::{Mutex, PoisonError};
use std::thread;

use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::{Controls, Ending, Error, Options, Part, Peer, Report, cancel_download};

use crate::args::PeerArgs;
use crate::failure::Failure;
use crate::orders::Steering;
use crate::screen::{Screen, Voice};

/// `load` reads the manifests, which may take long, and gives each peer's options.
pub(crate) fn run(
    role: Role,
    load: impl FnOnce(&Controls) -> Result<Vec<Options>, Error>,
    args: &PeerArgs,
    voice: Voice,
) -> Result<(), Failure> {
    args.log.install();
    let is_player = role == Role::Player;
    tune_process(role);
    let steering = Steering::start(args)?;
    let all = match load(&steering.controls()) {
        Err(Error::Stopped) if !is_player => return Ok(()),
        loaded => loaded?,
    };
    let is_shared = all.len() > 1;
    let (monitor, mut peers) = (Monitor::new(role), Vec::new());
    for (place, mut options) in all.into_iter().enumerate() {
        options.surveys = args.http.wants_surveys(role);
        monitor.watch(&options);
        let site = args.http.serve(&monitor, Some(options.manifest.id()), place)?;
        let screen = Screen::new(&options, voice).naming(is_shared.then(|| options.manifest.id()));
        peers.push((Peer::start(options.clone())?, site, screen, options));
    }
    steering.hand_over(peers.iter().map(|(peer, ..)| peer.controls().clone()).collect());

    let failure = Mutex::new(None);
    thread::scope(|scope| {
        for (place, (mut peer, site, mut screen, options)) in peers.into_iter().enumerate() {
            let (steering, failure, monitor) = (&steering, &failure, &monitor);
            let shown = thread::Builder::new().spawn_scoped(scope, move || {
                let mut has_started = false;
                while let Some(report) = peer.next_report() {
                    if let Report::Withdrawn { .. } = report {
                        crate::records::note_withdrawal(&options);
                    }
                    monitor.observe(options.manifest.id(), &report);
                    screen.show(&report);
                    if let Report::Started { .. } = report {
                        has_started = true;
                        site.iter().for_each(|site| screen.show_http(site.address()));
                    }
                }
                let failed = match peer.wait() {
                    Ok(ending) => {
                        screen.show_end();
                        (is_player && ending == Ending::Stopped)
                            .then(|| unsaved(&options, &steering.controls()))
                    }
                    // One release that ends, as when it is withdrawn, is no reason to end the others.
                    Err(error)
                        if is_shared && (has_started || (place > 0 && is_of_its_copy(&error))) =>
                    {
                        screen.show_ended(&error);
                        monitor.note_failure(
                            options.manifest.id(),
                            error.code(),
                            &error.to_string(),
                        );
                        Some(error.into())
                    }
                    Err(error) => {
                        steering.end_peers();
                        Some(error.into())
                    }
                };
                let mut failure = failure.lock().unwrap_or_else(PoisonError::into_inner);
                *failure = failure.take().or(failed);
            });
            shown.inspect_err(|_| steering.end_peers())?;
        }
        Ok(())
    })
    .map_err(Error::System)?;
    failure.into_inner().unwrap_or_else(PoisonError::into_inner).map_or(Ok(()), Err)
}

/// An old release whose files have been deleted must not keep the live one from starting.
fn is_of_its_copy(error: &Error) -> bool {
    matches!(error, Error::NoObject(_) | Error::Mismatch(_) | Error::File { .. })
}

/// Makes the choices that the library leaves to a program, since they hold for its whole process.
pub(crate) fn tune_process(role: Role) {
    patchswarm_runtime::reuse_freed_blocks();
    patchswarm_runtime::allow_a_child();
    match role {
        Role::Player => patchswarm_runtime::share_one_heap(),
        Role::Seeder => patchswarm_runtime::map_served_files(),
        Role::Origin => {}
    }
}

/// A cancel may have come after the peer had ended for a stop, so it is carried out once more.
fn unsaved(options: &Options, controls: &Controls) -> Failure {
    match &options.part {
        Part::Player { output, .. } if controls.is_cancelled() => {
            match cancel_download(output, &options.state) {
                Error::Cancelled => Failure::Cancelled,
                error => error.into(),
            }
        }
        _ => Failure::Unfinished,
    }
}

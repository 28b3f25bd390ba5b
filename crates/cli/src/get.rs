//! `patchswarm get`.

use patchswarm_monitor::Monitor;
use patchswarm_protocol::Role;
use patchswarm_runtime::{Controls, Ending, Error, Options, Part, Peer, Report, cancel_download};

use crate::args::GetArgs;
use crate::failure::Failure;
use crate::orders::Steering;
use crate::screen::{Screen, Voice};

pub(crate) fn get(args: &GetArgs, voice: Voice) -> Result<(), Failure> {
    patchswarm_runtime::tune_process(Role::Player);
    let steering = Steering::start(&args.peer)?;
    let options = args.steered_options(&steering.controls())?;
    let (monitor, patch) = (Monitor::new(Role::Player), options.manifest.id());
    monitor.watch(&options);
    let site = args.peer.http.endpoint().serve(&monitor, Some(patch), 0)?;
    let (mut peer, mut screen) = (Peer::start(options.clone())?, Screen::new(&options, voice));
    steering.hand_over(peer.controls().clone());
    while let Some(report) = peer.next_report() {
        monitor.observe(patch, &report);
        screen.show(&report);
        if let Report::Started { .. } = report {
            site.iter().for_each(|site| screen.show_http(site.address()));
        }
    }
    let ending = peer.wait()?;
    screen.show_end();
    match ending {
        Ending::Saved => Ok(()),
        Ending::Stopped => Err(unsaved(&options, &steering.controls())),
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

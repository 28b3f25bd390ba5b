//! What a job's thread does.

use patchswarm_runtime::{self as runtime, Code, Controls, Ending, Part, Peer, files};
use patchswarm_update::{self as update, Release, Updater};

use crate::event::{Phases, Told};
use crate::failure::Failure;
use crate::job::Owner;
use crate::options::Request;

#[derive(Clone, Copy)]
pub(crate) enum Work {
    Get,
    Update,
    Fetch,
    Status,
}

impl Work {
    /// A damaged ticket is refused at once, unless a half updated game must first be finished.
    pub(crate) fn check_ticket(self, request: &Request) -> Result<(), Failure> {
        let Err(failure) = &request.ticket else { return Ok(()) };
        match (self, update::installed(&request.path)) {
            (Self::Update, Ok(Some(game))) if game.condition == update::Condition::HalfUpdated => {
                Ok(())
            }
            _ => Err(failure.clone()),
        }
    }

    pub(crate) fn run(self, request: Request, owner: &Owner) -> Result<(), Failure> {
        match (self, &request.ticket) {
            (_, Err(failure)) => Err(finish_after(failure.clone(), &request, owner)),
            (Self::Get, _) => get(request, owner),
            (Self::Update, _) => update(request, owner),
            (Self::Fetch, _) => fetch(request, owner),
            (Self::Status, _) => status(request, owner),
        }
    }
}

fn get(request: Request, owner: &Owner) -> Result<(), Failure> {
    let (state, early) = (files::with_suffix(&request.path, ".state"), owner.controls());
    let cancel =
        || runtime::cancel_download(&request.path, request.state.as_ref().unwrap_or(&state));
    let tell = |report| owner.tell_if_room(Told::of_peer(&report));
    let loaded =
        runtime::load_manifest_unless_stopped(&request.manifest, request.trust, &early, &tell);
    let runtime::Loaded { manifest, found_at } = loaded.map_err(|error| match error {
        runtime::Error::Stopped if early.is_cancelled() => cancel(),
        error => error,
    })?;
    let Request { linger, repair, .. } = request;
    let part = Part::Player { output: request.path.clone(), linger, repair };
    let options = request.over(runtime::Options::new(manifest, part, state.clone()));
    let mut peer = Peer::start(runtime::Options { found_at, ..options })?;
    let controls = peer.controls().clone();
    owner.steer_by(&controls);
    while let Some(report) = peer.next_report() {
        owner.tell(Told::of_peer(&report));
    }
    match peer.wait()? {
        Ending::Saved => Ok(()),
        Ending::Stopped => Err(stopped(&controls, || match cancel() {
            runtime::Error::Cancelled => Ok(()),
            error => Err(error.into()),
        })),
    }
}

fn update(request: Request, owner: &Owner) -> Result<(), Failure> {
    run_updater(update_options(request, false, owner)?, owner)
}

fn fetch(request: Request, owner: &Owner) -> Result<(), Failure> {
    run_updater(
        update::Options { fetch_only: true, ..update_options(request, true, owner)? },
        owner,
    )
}

fn status(request: Request, owner: &Owner) -> Result<(), Failure> {
    let Request { manifest, trust, path, .. } = &request;
    let controls = owner.controls();
    let manifest = update::load_manifest_for_status(manifest, *trust, path, &controls)?;
    let defaults = update::Options::new(manifest, path.clone());
    let Request { allow_older, replace, disk_max, .. } = request;
    let options = update::Options {
        peer: request.over(defaults.peer),
        parts: request.parts,
        product: request.product,
        cohort: request.cohort,
        allow_older,
        replace,
        disk_max,
        ..defaults
    };
    owner.tell(Told::of_status(&update::status(&options, &controls)?));
    Ok(())
}

fn update_options(
    mut request: Request,
    fetch_only: bool,
    owner: &Owner,
) -> Result<update::Options, Failure> {
    let Request { manifest, trust, path, .. } = &request;
    let began_at = std::time::Instant::now();
    let (early, tell) = (owner.controls(), |report| owner.tell_if_room(Told::of_peer(&report)));
    let loaded = match update::load_manifest_unless_stopped(manifest, *trust, path, &early, &tell) {
        Err(update::Error::Stopped | update::Error::CancelledButKept) => {
            return Err(stopped(&early, || Ok(update::cancel_run(path, fetch_only)?)));
        }
        Err(error) if !fetch_only => return Err(finish_after(error.into(), &request, owner)),
        loaded => loaded?,
    };
    let name = Release::patch_name(&loaded.manifest);
    request.mirrors.iter_mut().for_each(|url| *url = Release::patch_url(name, url));
    let defaults = update::Options::new(loaded.manifest, request.path.clone());
    let Request { linger, allow_older, replace, quick, disk_max, .. } = request;
    let peer = runtime::Options { found_at: loaded.found_at, ..request.over(defaults.peer) };
    Ok(update::Options {
        linger,
        allow_older,
        replace,
        quick,
        keep_current: request.keep_current,
        disk_max,
        began_at,
        peer,
        parts: request.parts,
        product: request.product,
        cohort: request.cohort,
        ..defaults
    })
}

fn finish_after(failure: Failure, request: &Request, owner: &Owner) -> Failure {
    let tell = |report| owner.tell(Told::of_update(&report));
    update::finish_after(failure, &request.path, request.disk_max, &owner.controls(), tell)
}

fn run_updater(options: update::Options, owner: &Owner) -> Result<(), Failure> {
    let (install, mut phases) = (options.install.clone(), Phases::default());
    let fetch_only = options.fetch_only;
    let mut updater = Updater::start(options)?;
    let controls = updater.controls().clone();
    owner.steer_by(&controls);
    while let Some(report) = updater.next_report() {
        owner.tell(phases.follow(Told::of_update(&report)));
    }
    match updater.wait() {
        Err(update::Error::Stopped) => {
            Err(stopped(&controls, || Ok(update::cancel_run(&install, fetch_only)?)))
        }
        ended => Ok(ended?),
    }
}

/// A cancel may have come after the work had ended for a stop, so it is carried out once more.
fn stopped(controls: &Controls, cancel: impl FnOnce() -> Result<(), Failure>) -> Failure {
    if !controls.is_cancelled() {
        return Failure::new(Code::Stopped, "stopped; the next start resumes");
    }
    let deleted =
        || Failure::new(Code::Stopped, "cancelled, and the unfinished download is deleted");
    cancel().err().unwrap_or_else(deleted)
}

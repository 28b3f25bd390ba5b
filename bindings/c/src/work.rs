//! What a job's thread does.

use patchswarm_runtime::{self as runtime, Code, Ending, Part, Peer, files};
use patchswarm_update::{self as update, Target, Updater};

use crate::event::{Phases, Told};
use crate::failure::Failure;
use crate::inbox::Wake;
use crate::job::{Job, Owner};
use crate::options::{Options, Request};

#[derive(Clone, Copy)]
pub(crate) enum Work {
    Get,
    Update,
    Fetch,
    Status,
}

impl Work {
    /// # Safety
    ///
    /// As for [`Request::read`].
    pub(crate) unsafe fn start(
        self,
        options: *const Options,
        wake: Option<Wake>,
    ) -> Result<Job, Failure> {
        // SAFETY: The caller promises the same.
        let request = unsafe { Request::read(options) }?;
        self.check_ticket(&request)?;
        Job::start(request.controls(), wake, move |owner| match self {
            Self::Get => get(&request, owner),
            Self::Update => update(request.target(), request, owner),
            Self::Fetch => update(Target { fetch_only: true, ..request.target() }, request, owner),
            Self::Status => status(request, owner),
        })
    }

    /// A damaged ticket is refused at once, unless a half updated game must first be finished.
    fn check_ticket(self, request: &Request) -> Result<(), Failure> {
        let Err(failure) = &request.ticket else { return Ok(()) };
        match (self, update::installed(&request.path)) {
            (Self::Update, Ok(Some(game))) if game.condition == update::Condition::HalfUpdated => {
                Ok(())
            }
            _ => Err(failure.clone()),
        }
    }
}

fn update(target: Target, request: Request, owner: &Owner) -> Result<(), Failure> {
    let mut updater = Updater::open(target, owner.controls(), |run| request.adjust_update(run))?;
    let mut phases = Phases::default();
    while let Some(report) = updater.next_report() {
        owner.tell(phases.follow(Told::of_update(&report)));
    }
    Ok(updater.wait()?)
}

fn status(request: Request, owner: &Owner) -> Result<(), Failure> {
    let status = request.target().status(&owner.controls(), |run| request.adjust_update(run))?;
    owner.tell(Told::of_status(&status));
    Ok(())
}

fn get(request: &Request, owner: &Owner) -> Result<(), Failure> {
    let Request { manifest: location, trust, path, linger, repair, .. } = request;
    let state = request.state.clone().unwrap_or_else(|| files::with_suffix(path, ".state"));
    // A cancel may have come after the peer had ended for a stop, so it is carried out once more.
    let stopped = || match owner.controls().is_cancelled() {
        true => match runtime::cancel_download(path, &state) {
            runtime::Error::Cancelled => {
                Failure::new(Code::Stopped, "cancelled, and the unfinished download is deleted")
            }
            error => error.into(),
        },
        false => Failure::new(Code::Stopped, "stopped; the next start resumes"),
    };
    let tell = |report| owner.tell_if_room(Told::of_peer(&report));
    let loaded =
        match runtime::load_manifest_unless_stopped(location, *trust, &owner.controls(), &tell) {
            Err(runtime::Error::Stopped) => return Err(stopped()),
            loaded => loaded?,
        };
    let part = Part::Player { output: path.clone(), linger: *linger, repair: *repair };
    let mut options = runtime::Options {
        location: Some(location.clone()),
        found_at: loaded.found_at,
        publisher: trust.pin(),
        ..runtime::Options::new(loaded.manifest, part, state.clone())
    };
    request.adjust_peer(&mut options)?;
    let mut peer = Peer::start(options)?;
    owner.steer_by(peer.controls());
    while let Some(report) = peer.next_report() {
        owner.tell(Told::of_peer(&report));
    }
    match peer.wait()? {
        Ending::Saved => Ok(()),
        Ending::Stopped => Err(stopped()),
    }
}

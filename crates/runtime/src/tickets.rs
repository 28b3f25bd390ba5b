//! The ticket with which a peer starts, and what a player does that has none.
//!
//! Where the studio allows it, an update with no ticket fetches from the CDN. It goes on asking the service meanwhile,
//! and joins the swarm once it has one. An update also renews its ticket some days early, so that a launch finds few
//! players who need the service.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use patchswarm_trust::{Access, Manifest, PeerId, Ticket, VerifyError};

use crate::report::Reports;
use crate::service::{Login, ServiceError, ticket_for};
use crate::state::State;
use crate::{Asker, Controls, Error, Options, Report, unix_ms};

/// Outlasts a server's restart, and a crowd's wait at a rate limit.
const PATIENCE: Duration = Duration::from_secs(45);

/// A player that may use the CDN waits this long for its token and its ticket, before it begins without.
const HEAD_START: Duration = Duration::from_secs(3);

/// The pause between tries in the background doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(300));

/// A ticket is renewed when so little of its week is left, but not more often than this, whatever the clock says.
const RENEW_WITHIN: Duration = Duration::from_secs(3 * 24 * 3600);
const RENEWAL_PAUSE: Duration = Duration::from_secs(6 * 3600);

/// How soon the wait for a ticket notices a stop.
const POLL: Duration = Duration::from_millis(20);

/// Whether the studio lets an update of this release go on with no ticket.
pub fn may_use_the_cdn_without_a_ticket(manifest: &Manifest) -> bool {
    let store = manifest.ledger().and_then(|it| it.keys().store.as_ref());
    store.is_some_and(|it| it.access == Access::CdnWithoutTicket)
        && !manifest.terms().mirrors.is_empty()
}

/// `None` for an open patch, or for an update that is to use only the CDN for now.
pub(crate) fn ticket_to_start_with(
    options: &Options,
    state: &Arc<State>,
    peer: PeerId,
    (controls, reports): (&Controls, &Reports),
) -> Result<Option<Ticket>, Error> {
    let manifest = &options.manifest;
    let fitting = options.ticket.as_ref().and_then(|it| it.fitted_to(manifest, &peer).ok());
    let ticket = fitting.or_else(|| state.ticket(&peer));
    let is_an_update = options.asker.is_some();
    let may_go_without = is_an_update && may_use_the_cdn_without_a_ticket(manifest);
    let seeker = options.login.clone().filter(|_| !manifest.terms().open).map(|login| Seeker {
        login,
        manifest: manifest.clone(),
        peer,
        state: Arc::downgrade(state),
        controls: controls.clone(),
        asker: options.asker.clone().unwrap_or_default(),
    });
    let lack = match (ticket, seeker) {
        (Some(ticket), seeker) => {
            seeker.filter(|_| is_an_update).inspect(|it| it.renew_in_time(&ticket));
            return Ok(Some(ticket));
        }
        (None, Some(seeker)) if may_go_without => match seeker.ask_briefly() {
            Err(error) if !is_refusal(&error) && !controls.is_stopped() => error,
            given => return given.map(Some),
        },
        (None, Some(seeker)) => return seeker.insist(reports, is_an_update).map(Some),
        (None, None) => match options.ticket.as_ref().map(|it| it.may_admit(manifest, &peer)) {
            Some(Err(reason)) if !may_go_without || reason == VerifyError::TicketBarred => {
                return Err(Error::BadTicket { peer, reason });
            }
            Some(Err(reason)) => Error::BadTicket { peer, reason },
            _ if manifest.terms().open => return Ok(None),
            _ if may_go_without => Error::NoTicket(peer),
            _ => return Err(Error::NoTicket(peer)),
        },
    };
    let message = format!("downloading from the CDN until there is a ticket: {}", cause_of(&lack));
    reports.send(Report::NoTicket { uses_cdn: true, message });
    Ok(None)
}

/// The service has said that this player is not to have the game.
fn is_refusal(error: &Error) -> bool {
    matches!(error, Error::Service(ServiceError::Refused(_)))
}

/// An error's message without its advice, which is for an update that has ended.
fn cause_of(error: &Error) -> String {
    match error {
        Error::NoTicket(_) => "no login and no ticket was given".into(),
        _ => error.to_string().split("; ").next().unwrap_or_default().into(),
    }
}

/// Gets one peer's tickets. Its threads end soon after the peer's `controls` are stopped.
#[derive(Clone)]
struct Seeker {
    login: Login,
    manifest: Manifest,
    peer: PeerId,
    /// The folder's lock must not outlast the peer.
    state: Weak<State>,
    controls: Controls,
    asker: Asker,
}

impl Seeker {
    /// The ticket is not checked: the service knows of an unban before a cache's list of seeders does.
    fn ask(&self, token: &str, patience: Duration) -> Result<Ticket, Error> {
        let ticket = ticket_for(token, &self.manifest, self.peer, (patience, &self.controls))?;
        if let Some(Err(error)) = self.state.upgrade().map(|it| it.keep_ticket(&ticket)) {
            tracing::warn!(%error, "the next run will ask for a ticket again");
        }
        Ok(ticket)
    }

    fn ask_once(&self) -> Result<Ticket, Error> {
        self.ask(&self.token()?, Duration::ZERO)
    }

    /// The player is not asked to log in for nothing.
    fn token(&self) -> Result<String, Error> {
        self.manifest.followed().ok_or(Error::NoTicket(self.peer))?;
        crate::service::servers_of(&self.manifest, &self.peer)
            .pop()
            .ok_or(ServiceError::NotNamed)?;
        self.login.token(&|| self.controls.is_stopped())
    }

    /// For a player that cannot do without.
    fn insist(&self, reports: &Reports, renews: bool) -> Result<Ticket, Error> {
        let (token, since) = (self.token()?, Instant::now());
        let ticket = match self.ask(&token, Duration::ZERO) {
            Err(down @ Error::Service(ServiceError::Down { .. })) => {
                let message = format!(
                    "waiting for a ticket, without which the studio allows no download: {}; still trying",
                    cause_of(&down)
                );
                reports.send(Report::NoTicket { uses_cdn: false, message });
                // A crowd that was turned away together must not come back together.
                self.controls.sleep(PAUSES.0.mul_f64(rand::random_range(0.25..0.5)));
                self.ask(&token, PATIENCE.saturating_sub(since.elapsed()))?
            }
            given => given?,
        };
        renews.then(|| self.renew_in_time(&ticket));
        Ok(ticket)
    }

    /// Returns the first answer, if that comes soon. The asking goes on in the background.
    fn ask_briefly(&self) -> Result<Ticket, Error> {
        let ((answer, first), since, own) = (mpsc::channel(), Instant::now(), self.clone());
        spawn(move || own.keep_asking(&answer)).map_err(Error::System)?;
        while !self.controls.is_stopped() {
            match first.recv_timeout(POLL) {
                Ok(given) => return given,
                Err(RecvTimeoutError::Timeout) if since.elapsed() < HEAD_START => {}
                Err(_) => return Err(ServiceError::Slow.into()),
            }
        }
        Err(Error::Stopped)
    }

    fn keep_asking(&self, answers: &Sender<Result<Ticket, Error>>) {
        let mut pause = PAUSES.0;
        loop {
            let given = self.ask_once();
            let (ticket, is_final) =
                (given.as_ref().ok().cloned(), given.as_ref().is_err_and(is_refusal));
            if let Err(Error::Service(ServiceError::Refused(refusal))) = &given {
                self.asker.note_refusal(refusal.clone());
            }
            answers.send(given).ok();
            if let Some(ticket) = ticket {
                self.controls.set_ticket(ticket.clone());
                return self.keep_renewing(ticket);
            } else if is_final || !self.controls.sleep(pause.mul_f64(rand::random_range(1.0..1.5)))
            {
                return;
            }
            pause = (pause * 2).min(PAUSES.1);
        }
    }

    fn renew_in_time(&self, ticket: &Ticket) {
        let (own, ticket) = (self.clone(), ticket.clone());
        spawn(move || own.keep_renewing(ticket)).ok();
    }

    /// A failure costs nothing yet, since the running peer keeps the ticket that it has.
    fn keep_renewing(&self, mut ticket: Ticket) {
        let (admission, mut pause_min) = (self.manifest.terms().admission, Duration::ZERO);
        while let Some(expires_ms) =
            ticket.game_grant(admission, &self.peer).and_then(|it| it.expires_ms)
        {
            let left = Duration::from_millis(expires_ms.saturating_sub(unix_ms()));
            // Tickets expire at midnight, and their holders must not all ask at once.
            let due_in = left.saturating_sub(RENEW_WITHIN);
            let due_in = due_in + due_in.min(RENEWAL_PAUSE).mul_f64(rand::random());
            if !self.controls.sleep(due_in.max(pause_min)) {
                return;
            }
            (ticket, pause_min) = match self.ask_once() {
                Err(Error::Service(ServiceError::Down { .. })) => {
                    (ticket, (pause_min * 2).clamp(PAUSES.0, RENEWAL_PAUSE))
                }
                given => (given.unwrap_or(ticket), RENEWAL_PAUSE),
            };
        }
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    thread::Builder::new().name("tickets".into()).spawn(work).map(drop)
}

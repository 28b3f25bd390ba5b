//! What the service does by itself. Each duty has a thread, so that a store that hangs or fails holds up no other.

mod bans;
mod listing;
mod sharing;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use patchswarm_monitor::Trouble;

use self::bans::Bans;
use self::listing::{Barring, Publishing};
pub(crate) use self::sharing::Sharing;
use crate::bars::ListReader;
use crate::service::Service;
use crate::{Error, fleet, lock, note, repeat};

const ROUND: Duration = Duration::from_secs(1);

/// How soon a change of the rules is acted on.
const GLANCE: Duration = Duration::from_millis(200);

/// Between two saves of the roll of players, which has 6 MB in a full launch.
const ROLL_EVERY: Duration = Duration::from_secs(10);

/// Between two looks at whether strangers can read the records.
const PRIVACY_EVERY: Duration = Duration::from_secs(60);

/// Returns what shares this server's view, for a last time at the end.
pub(crate) fn start(service: &Arc<Service>) -> Result<Arc<Mutex<Sharing>>, Error> {
    start_duty("rules", service, |service| {
        let failure = service.records.read_rules().err().map(|it| it.to_string());
        let text = |error| {
            format!("No ticket is given and no ban is saved, since the records fail: {error}.")
        };
        let failure = failure.or_else(|| service.failed_use_of_records());
        service.note((Trouble::Records, "rules"), failure.map(text));
        ROUND
    })?;
    let mut bans = Bans::default();
    start_duty("bans", service, move |service| {
        let text = |error| format!("A ban has yet to be saved, since the records fail: {error}.");
        service.note((Trouble::Records, "bans"), bans.act(service).err().map(text));
        ROUND
    })?;
    start_duty("privacy", service, |service| {
        let failure = service.settings.check_that_records_are_private().err();
        lock(&service.state).are_records_public = failure.is_some();
        service.note(
            (Trouble::Records, "privacy"),
            failure.map(|it| format!("No ticket is given, since {it}.")),
        );
        PRIVACY_EVERY
    })?;
    start_duty("notes", service, |service| {
        note::save_all(&service.notes(), &service.monitor);
        GLANCE
    })?;
    start_duty("roll", service, |service| {
        service.note_the_roll();
        ROLL_EVERY
    })?;
    start_duty("report", service, |service| {
        let now_ms = service.now_ms();
        lock(&service.state).count_heads(now_ms);
        look_for_troubles(service);
        service.report();
        ROUND
    })?;
    start_listing(service)
}

fn start_listing(service: &Arc<Service>) -> Result<Arc<Mutex<Sharing>>, Error> {
    let sharing = Arc::new(Mutex::new(Sharing::default()));
    let shared = sharing.clone();
    start_duty("views", service, move |service| {
        let text = |error| format!("The servers cannot share their seeders and figures: {error}.");
        service.note((Trouble::List, "views"), lock(&shared).share(service).err().map(text));
        // It waits for the first reading of the rules, which tells that the records are there.
        if service.records.fresh_rules().is_some() { service.list_round() } else { GLANCE }
    })?;
    let (mut barring, mut publishing) = (Barring::default(), Publishing::default());
    start_duty("bars", service, move |service| {
        barring.bar(service);
        GLANCE
    })?;
    start_duty("list", service, move |service| {
        publishing.publish(service);
        GLANCE
    })?;
    let mut reader = ListReader::default();
    start_duty("others' list", service, move |service| {
        listing::follow_the_others(service, &mut reader);
        fleet::beat(0)
    })?;
    Ok(sharing)
}

/// The `work` returns the pause until its next turn.
fn start_duty(
    name: &str,
    service: &Arc<Service>,
    mut work: impl FnMut(&Service) -> Duration + Send + 'static,
) -> Result<(), Error> {
    let own = service.clone();
    repeat(name, &service.controls, move || work(&own))
}

fn look_for_troubles(service: &Service) {
    service.note((Trouble::LoginKeys, "keys"), service.login.as_ref().and_then(|it| it.trouble()));
    let misfit = match (service.game.ledger(), service.ledger()) {
        (None, _) => service.game.trouble().map(|why| format!("No ticket is given until the ledger is read: {why}.")),
        (Some(_), Err(_)) => Some("No ticket is given, since the admission key here is not the game's. Restart this server with the new one.".into()),
        (_, Ok(ledger)) if ledger.keys().store.as_ref().is_none_or(|it| it.services != service.own.urls) => {
            Some("Players are not sent to the URLs under [service]. Run `patchswarm repair`.".into())
        }
        _ => None,
    };
    service.note((Trouble::Ledger, "ledger"), misfit);
}

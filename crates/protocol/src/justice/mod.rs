//! From a failed check to an expulsion everywhere.

mod cases;
mod charge;
mod hearings;
mod ledger;
mod outbox;
mod suspensions;

pub(crate) use cases::Cases;
pub(crate) use charge::Charge;
pub(crate) use hearings::Hearings;
pub(crate) use ledger::Ledger;
pub(crate) use suspensions::Suspensions;

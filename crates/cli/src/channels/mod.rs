//! `patchswarm promote` and `patchswarm renew`: writing a channel.

mod file;
mod keys;
mod listing;
mod promote;
mod record;
mod renew;
mod renewers;
mod source;
mod twins;
mod uploads;

pub(crate) use promote::{PromoteArgs, promote};
pub(crate) use renew::{RenewArgs, renew};

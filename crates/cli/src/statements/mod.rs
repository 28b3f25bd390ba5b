//! `withdraw`, `amend`, `unlock` and `vouch`: the publisher's word during a launch.

mod amend;
mod announce;
mod asking;
mod choice;
mod earlier;
mod subject;
mod unlock;
mod vouch;
mod withdraw;

pub(crate) use amend::{AmendArgs, amend};
pub(crate) use unlock::{UnlockArgs, unlock};
pub(crate) use vouch::{VouchArgs, vouch};
pub(crate) use withdraw::{WithdrawArgs, withdraw};

/// So that running a command again adds nothing twice.
fn add_missing(list: &mut Vec<String>, more: &[String]) {
    for item in more {
        if !list.contains(item) {
            list.push(item.clone());
        }
    }
}

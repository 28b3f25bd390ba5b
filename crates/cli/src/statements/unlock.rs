//! `patchswarm unlock`.

use std::path::PathBuf;

use clap::Args;
use patchswarm_runtime::{files, unix_ms};
use patchswarm_trust::{Change, Deadline, Manifest, UnlockKey, Unlocking};
use patchswarm_update::Release;

use super::announce::announce;
use super::asking::Answers;
use super::subject::{Purpose, StatementArgs, next_serial};
use crate::failure::Failure;
use crate::screen::print;

#[derive(Debug, Args)]
pub(crate) struct UnlockArgs {
    #[command(flatten)]
    common: StatementArgs,
    /// The unlock.key that `release --sealed` wrote
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    // Gains a launch on time while an origin does not answer. Off because that origin may be alone in
    // knowing of a withdrawal. Turn it on if nobody else can have withdrawn the release.
    // See journal/bugs/unlock-gives-out-a-withdrawn-releases-key.md.
    /// Give out the key though an origin does not answer; nobody must have withdrawn the release elsewhere
    #[arg(long)]
    origins_down: bool,
}

pub(crate) fn unlock(args: &UnlockArgs) -> Result<(), Failure> {
    let key = files::read_unlock_key(&args.key)?;
    args.common.act(Purpose::Unlock(&args.key), |subject| {
        args.ensure_opens(&subject.manifest, key)?;
        // A key cannot be taken back, and only an origin may know of a withdrawal from another machine.
        let answers = Answers::gather(subject)?;
        if !args.origins_down {
            answers.ensure_from_all(Failure::KeyHeldBack)?;
            answers.ensure_one_can_tell()?;
        }
        let old = &answers.exchange.manifest;
        let mut new = old.clone();
        // The deadline paced players who could not play yet. One that is set after the unlock is meant.
        if old.notice() != Some(key) && old.terms().deadline.is_some_and(|it| it.due_ms > unix_ms())
        {
            new = subject.sign(&new, Change::notice(next_serial(&new), &None::<Deadline>))?;
            print("deadline   ended, since players can now play; `amend --deadline` sets another");
        }
        // It is signed last, since a peer's first receipt vouches only for the latest statement.
        let change = match (old.notice::<Unlocking>(), next_serial(&new)) {
            // A later time would put it after its own fixes.
            (Some(first), serial) if first.key == key => Change::notice(serial, &first),
            (_, serial) if old.notice() == Some(key) => Change::notice(serial, &key),
            (_, serial) => Change::notice(serial, &Unlocking { key, at_ms: unix_ms() }),
        };
        let new = subject.sign(&new, change)?;
        announce(subject, (old, &new), subject.peers(&old.terms().origins)).map(drop)
    })
}

impl UnlockArgs {
    /// The wrong key may be next month's, and signing it would give that release away.
    fn ensure_opens(&self, manifest: &Manifest, key: UnlockKey) -> Result<(), Failure> {
        let published =
            Manifest::from_bytes(&manifest.to_bytes()).expect("it has been read before");
        let is_sealed =
            |key| Release::maybe_sealed(published.clone(), key).map(|it| it.is_sealed());
        match (is_sealed(None)?, is_sealed(Some(key))?) {
            (false, _) => Err(Failure::NotSealed),
            (true, true) => Err(Failure::NotTheUnlockKey(self.key.clone())),
            (true, false) => Ok(()),
        }
    }
}

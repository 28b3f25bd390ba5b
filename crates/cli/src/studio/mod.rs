//! The arguments of the studio's commands, and the lines that they print. `patchswarm-studio` does the work.

mod changes;
mod channels;
pub(crate) mod keys;
pub(crate) mod named;
pub(crate) mod service;

use std::path::PathBuf;

use patchswarm_studio::change::Outcome;
use patchswarm_studio::{ListedSeeders, Told, Written};
use patchswarm_trust::Origin;
use serde_json::Value;

pub(crate) use self::changes::{
    AmendArgs, UnlockArgs, VouchArgs, WithdrawArgs, amend, unlock, vouch, withdraw,
};
pub(crate) use self::channels::{PromoteArgs, RenewArgs, promote, renew};
use crate::failure::Failure;
use crate::screen::{answer, print};

#[derive(Debug, clap::Args)]
pub(crate) struct ListSeedersArgs {
    /// The file of the channel or manifest that players are given; the list becomes MANIFEST.seeders
    manifest: PathBuf,
    /// A text file with a line for each seeder: REGION KEY@ADDR
    seeders: PathBuf,
    /// The publisher.key that signed the channel or the manifest
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

pub(crate) fn list_seeders(args: &ListSeedersArgs) -> Result<(), Failure> {
    let ListedSeeders { path, regions } =
        patchswarm_studio::list_seeders(&args.manifest, &args.seeders, &args.key)?;
    let counts =
        String::from_iter(regions.iter().map(|(name, count)| format!("\n  {name}: {count}")));
    answer(format_args!(
        "listed {} seeders in {}{counts}",
        regions.values().sum::<usize>(),
        path.display()
    ))
}

pub(crate) fn print_written(written: &Written) {
    let lines = |label: &str, paths: &[PathBuf], after: &str| {
        paths.iter().for_each(|it| print(format_args!("{label:10} {}{after}", it.display())));
    };
    written.store.iter().for_each(|it| print(format_args!("store      {it}")));
    lines("public", &written.files, "");
    if written.other_copies > 0 {
        print(format_args!("copies     {} more, beside other releases", written.other_copies));
    }
    lines("read-only", &written.read_only, ", taken for a backup");
    written.unwritten.iter().for_each(|it| print(format_args!("unwritten  {it}")));
    for gone in &written.out_of_reach {
        print(format_args!(
            "not found  {}, which {} lists",
            gone.folder.display(),
            gone.note.display()
        ));
    }
    lines("left alone", &written.left_alone, "; run `repair` on it, or promote a manifest there");
    lines(
        "to copy",
        &written.lacking,
        " lacks its new live release; promote it there too, with --copy",
    );
}

/// A command that has printed what it did may have failed all the same.
pub(crate) fn finish(failure: Option<patchswarm_studio::Error>) -> Result<(), Failure> {
    failure.map_or(Ok(()), |it| Err(it.into()))
}

/// An event with the fields of all these objects.
fn event(name: &str, objects: impl IntoIterator<Item = Value>) -> Value {
    let fields = objects.into_iter().flat_map(|it| it.as_object().cloned().unwrap_or_default());
    fields.chain([("event".into(), name.into())]).collect()
}

fn print_told(told: &[Told]) {
    for Told { origin: Origin { address, .. }, outcome, has_moved } in told {
        print(match outcome {
            _ if *has_moved && outcome.is_an_answer() => {
                format!("told       {address}, from which that origin has been moved")
            }
            _ if *has_moved => format!("still yes  {address}, if an origin was left running there"),
            Outcome::Receipt => format!("told       {address}"),
            Outcome::NotSaved => format!("not saved  {address}"),
            Outcome::OtherVersion => format!("mismatch   {address}"),
            Outcome::NoAnswer => format!("no answer  {address}"),
            _ => format!("pending    {address} {outcome}"),
        });
    }
}

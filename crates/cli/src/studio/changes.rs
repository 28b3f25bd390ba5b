//! `patchswarm withdraw`, `amend`, `unlock` and `vouch`.

use std::path::PathBuf;

use clap::Args;
use patchswarm_runtime::files;
use patchswarm_studio::named::NamedStore;
use patchswarm_studio::{Amendment, OriginMove, Report, Selection, UnlockOptions, Upload, parse};
use patchswarm_trust::Origin;
use serde_json::json;

use super::{finish, named, print_told, print_written};
use crate::failure::Failure;
use crate::screen::{answer, print};

#[derive(Debug, Args)]
pub(crate) struct SelectionArgs {
    /// The patch's manifest, or a channel that lists it; for a game in a store, also a version's name
    manifest: PathBuf,
    /// The settings of a game in a store [default: patchswarm.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The game's publisher.key
    #[arg(long, value_name = "FILE", default_value = named::PUBLISHER_KEY)]
    publisher_key: PathBuf,
    /// The release's --name or id; the command acts on no other [default: a channel's live one]
    #[arg(long, value_name = "VERSION")]
    release: Option<String>,
    /// A seeder or player to tell besides the origins; may be repeated
    #[arg(long = "peer", value_name = "KEY@ADDR", value_parser = parse::peer)]
    peers: Vec<Origin>,
    /// Print one line of JSON, for a script
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Args)]
pub(crate) struct AmendArgs {
    #[command(flatten)]
    pub(crate) common: SelectionArgs,
    /// Add an origin here; its origin-N.key is written beside the publisher's key
    #[arg(long, value_name = "HOST:PORT", value_parser = parse::origin)]
    add_origin: Vec<String>,
    /// Give the origin with this number a new address
    #[arg(long, value_name = "N=HOST:PORT", value_parser = parse::origin_move)]
    move_origin: Vec<OriginMove>,
    /// Add a web mirror
    #[arg(long, value_name = "URL", value_parser = crate::args::parse_mirror)]
    add_mirror: Vec<String>,
    /// Stop using a web mirror
    #[arg(long, value_name = "URL")]
    remove_mirror: Vec<String>,
    /// Replace the deadline that paces the studio's servers, as for `release`, or end it with `none`
    #[arg(long, value_name = "WHEN", value_parser = parse::amended_deadline)]
    #[arg(conflicts_with_all = ["add_origin", "move_origin", "add_mirror", "remove_mirror"])]
    deadline: Option<parse::Until>,
    // Gains an amendment while an origin does not answer; nothing was measured. Off because one that is
    // built on a stale list undoes a later amendment. Turn it on to move a dead origin, with the latest
    // statement in hand. See journal/bugs/amend-built-on-a-stale-list.md.
    /// Go on even if an origin does not answer; only if it cannot hold a newer ledger than this command finds
    #[arg(long)]
    origins_down: bool,
    // Gains a new origin at an address that a retired one had. Off because a server has only one key. Turn it on once
    // no channel's release needs that origin. See journal/bugs/a-betas-dead-web-server-blocks-a-new-origin.md.
    /// Add an origin though the ledger has another key for its address; the origin with that key must no longer run
    #[arg(long, requires = "add_origin")]
    address_is_free: bool,
    // Gains a new origin for some channels at once. Off because the others stop when their own origins do. Turn it
    // on while an imported release must stay live. See journal/bugs/an-added-origin-cannot-serve-an-imported-release.md.
    /// Add an origin though it cannot serve another channel's release, such as an imported one
    #[arg(long, requires = "add_origin")]
    force: bool,
}

#[derive(Debug, Args)]
pub(crate) struct WithdrawArgs {
    #[command(flatten)]
    pub(crate) common: SelectionArgs,
    /// One line that players are shown
    #[arg(long, value_name = "TEXT", default_value = "no reason was given")]
    reason: String,
}

#[derive(Debug, Args)]
pub(crate) struct UnlockArgs {
    #[command(flatten)]
    pub(crate) common: SelectionArgs,
    /// The unlock.key that `release --sealed` wrote; a push needs none or, after a handover, the key that signed it
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    // Gains a launch on time while an origin does not answer. Off because that origin may be alone in
    // knowing of a withdrawal. Turn it on if nobody else can have withdrawn the release.
    // See journal/bugs/unlock-gives-out-a-withdrawn-releases-key.md.
    /// Publish the key even if an origin does not answer; only if nobody can have withdrawn the release elsewhere
    #[arg(long)]
    origins_down: bool,
}

#[derive(Debug, Args)]
pub(crate) struct VouchArgs {
    /// The release's manifest, or a channel on which it is live; leave it out for a game in a store
    manifest: Option<PathBuf>,
    /// The settings of a game in a store [default: patchswarm.toml]
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The game's publisher.key
    #[arg(long, value_name = "FILE", default_value = named::PUBLISHER_KEY)]
    publisher_key: PathBuf,
}

impl SelectionArgs {
    fn into_selection(self) -> Selection {
        let Self { manifest, config, publisher_key, release, peers, .. } = self;
        Selection { manifest, config, publisher_key, release, peers }
    }
}

pub(crate) fn withdraw(args: WithdrawArgs) -> Result<(), Failure> {
    let event = args.common.json.then_some("withdrawn");
    let report = patchswarm_studio::withdraw(&args.common.into_selection(), &args.reason)?;
    let is_a_release = report.release.is_some();
    let outcome = print_report(report, event);
    if is_a_release && event.is_none() {
        print(
            "to promote another release on each channel that lists this one, even after a rollback",
        );
    }
    outcome
}

pub(crate) fn amend(args: AmendArgs) -> Result<(), Failure> {
    let amendment = Amendment {
        add_origins: args.add_origin,
        move_origins: args.move_origin,
        add_mirrors: args.add_mirror,
        remove_mirrors: args.remove_mirror,
        deadline: args.deadline.map(|it| it.0),
        origins_down: args.origins_down,
        address_is_free: args.address_is_free,
        force: args.force,
    };
    let event = args.common.json.then_some("amended");
    print_report(patchswarm_studio::amend(&args.common.into_selection(), &amendment)?, event)
}

pub(crate) fn unlock(args: UnlockArgs) -> Result<(), Failure> {
    let options = UnlockOptions { key: args.key, origins_down: args.origins_down };
    let event = args.common.json.then_some("unlocked");
    print_report(patchswarm_studio::unlock(&args.common.into_selection(), &options)?, event)
}

pub(crate) fn vouch(args: VouchArgs) -> Result<(), Failure> {
    let VouchArgs { manifest, config, publisher_key } = args;
    let vouched = match manifest {
        Some(manifest) => patchswarm_studio::vouch(&Selection {
            manifest,
            config,
            publisher_key,
            ..Selection::default()
        }),
        None => {
            let mut store = NamedStore::open(config.as_deref())?.signed_with([&*publisher_key]);
            patchswarm_studio::vouch_in_store(&mut store, &files::read_key(&publisher_key)?)
        }
    }?;
    print_told(&vouched.told);
    finish(vouched.failure)
}

/// With the name of an `event`, prints JSON. A command that has failed then prints only its error.
fn print_report(report: Report, event: Option<&str>) -> Result<(), Failure> {
    if let Some(event) = event {
        finish(report.announcement.failure)?;
        let upload = |it: &Upload| json!({ "file": it.file.to_string_lossy(), "url": it.url.to_string_lossy() });
        return answer(json!({
            "event": event,
            "secrets": Vec::from_iter(report.secrets.iter().map(|it| it.to_string_lossy())),
            "uploads": Vec::from_iter(report.uploads.iter().map(upload)),
        }));
    }
    if let Some(release) = &report.release {
        print(format_args!("release    {}", release.location.display()));
        print(format_args!("version    {}", release.label));
    }
    report.secrets.iter().for_each(|it| print(format_args!("secret     {}", it.display())));
    if report.has_ended_the_deadline {
        print("deadline   ended, since players can now play; `amend --deadline` sets another");
    }
    print_written(&report.written);
    print_told(&report.announcement.told);
    for upload in &report.uploads {
        print(format_args!("to upload  {} as {}", upload.file.display(), upload.url.display()));
    }
    finish(report.announcement.failure)
}

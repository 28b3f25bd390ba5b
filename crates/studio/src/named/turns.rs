//! The order of the commands that change a channel, and how a push keeps its place in it.
//!
//! A command's turn is the place of its first change in the ledger. A channel has the turn of the command that chose
//! its release, and an earlier command yields to that, however late it finishes and however often it is run.

use patchswarm_runtime::unix_ms;
use patchswarm_trust::{ChangeId, Draft, OpenPush, PatchId};

use super::bases::{BaseChoice, Bases};
use super::{NamedError, channel_name};
use crate::Error;
use crate::placing::{is_distrusted, version_of};

/// One run of a push that has entered itself in the ledger.
pub(super) struct Entered {
    /// Names the entry, and the folder of its objects.
    pub(super) id: ChangeId,
    pub(super) entry: OpenPush,
    /// Whether a later command has changed the channel since an earlier run began.
    pub(super) is_overtaken: bool,
}

/// Whether a command whose turn this is must leave the channel alone. One with no release to give takes any.
pub(super) fn is_overtaken(draft: &Draft, file: &str, turn: u64) -> bool {
    draft.channel(file).is_some_and(|state| {
        let mut chosen = state.live.into_iter().chain(state.next);
        state.turn > turn && (state.has_ended || chosen.any(|it| !draft.is_withdrawn_for_good(it)))
    })
}

/// Enters a push, or takes over the entry of an earlier run, which was killed, has failed, or is stuck and must not
/// commit beside this one. `number` is the one that the studio has given.
pub(super) fn enter(
    draft: &mut Draft,
    (version, number): (&str, Option<u64>),
    (bases, choice): (&Bases, &BaseChoice),
) -> Result<Entered, Error> {
    let runs = draft.open_pushes().filter(|(_, it)| it.version == version);
    let runs = Vec::from_iter(runs.map(|(id, it)| (id, it.clone())));
    runs.iter().for_each(|(id, _)| _ = draft.close_push(*id));
    let same = runs.iter().filter(|(_, it)| it.channel.as_ref().is_none_or(|it| it == bases.file));
    let earlier = same.min_by_key(|(_, it)| it.turn);
    // A forged turn must not outrank later commands.
    let turn = earlier.map_or(draft.turn(), |(_, it)| it.turn.min(draft.turn()));
    let is_overtaken = is_overtaken(draft, bases.file, turn);
    // `prune` may have dropped the base of a run that failed.
    let first = earlier.filter(|(_, it)| it.base.is_none_or(|it| draft.release(it).is_some()));
    let base = match first.filter(|_| is_overtaken && *choice == BaseChoice::Usual) {
        Some((_, first)) => first.base,
        None => bases.choose(draft, choice)?,
    };
    let live = draft.channel(bases.file).and_then(|it| it.live);
    let live = live.filter(|it| !is_overtaken && !is_distrusted(draft, *it));
    if let (Some(number), Some(live)) = (number, live.filter(|it| draft.withdrawal(*it).is_none()))
        && draft.release(live).is_some_and(|it| it.number > number)
    {
        return Err(has_gone_on(draft, bases.file, version).into());
    }
    let followed = base.into_iter().chain(live).filter_map(|it| draft.release(it));
    let floor = followed.map(|it| it.number).max().unwrap_or(0);
    let kept = earlier.map(|(_, it)| it.number).filter(|it| *it > floor);
    let entry = OpenPush {
        version: version.into(),
        base,
        began_ms: draft.date_ms(unix_ms()),
        channel: Some(bases.file.into()),
        number: number.or(kept).unwrap_or_else(|| next_number(draft, floor)),
        turn,
        run: Some(draft.change()),
    };
    // `prune` may have deleted the folder of a run that failed.
    let id = earlier.filter(|(_, it)| it.run.is_some()).map_or(draft.change(), |(id, _)| *id);
    draft.set_push(id, entry.clone());
    Ok(Entered { id, entry, is_overtaken })
}

/// The time, unless a release or a running push has a number from a clock that is ahead of ours.
fn next_number(draft: &Draft, floor: u64) -> u64 {
    let standing = draft.releases().filter(|(patch, _)| !draft.is_withdrawn_for_good(*patch));
    let standing = standing.filter(|(patch, _)| !is_distrusted(draft, *patch));
    // A push that has been given the highest number must not leave the others without one.
    let running = draft.open_pushes().map(|(_, it)| it.number).filter(|it| *it <= i64::MAX as u64);
    let highest = standing.map(|(_, it)| it.number).chain(running).fold(floor, u64::max);
    unix_ms().max(highest.saturating_add(1))
}

impl Entered {
    /// Takes the entry out of the ledger. Returns it if it was still there, and this run's.
    pub(super) fn close(&self, draft: &mut Draft) -> Option<OpenPush> {
        let (_, entry) =
            draft.open_pushes().find(|(id, it)| *id == self.id && it.run == self.entry.run)?;
        let entry = entry.clone();
        draft.close_push(self.id).then_some(entry)
    }
}

/// The turn of a push whose release is in the ledger. It is the release's, unless the push that made that went to
/// another channel, and this one has only had releases from before it: the command is then a new one.
pub(super) fn turn_of_push(draft: &Draft, file: &str, pushed: PatchId) -> u64 {
    let Some(turn) = draft.release(pushed).map(|it| it.turn) else { return draft.turn() };
    let went_elsewhere =
        draft.channels().any(|(name, it)| name != file && it.turn == turn && it.names(pushed));
    let is_behind = draft.channel(file).is_some_and(|state| {
        let mut had = state.served().chain(state.former()).filter_map(|it| draft.release(it));
        !state.has_ended && had.all(|it| it.turn < turn)
    });
    if went_elsewhere && is_behind { draft.turn() } else { turn }
}

/// An old job that is run again must not undo what has happened to the channel since its release was `pushed`.
pub(super) fn ensure_no_step_back(
    draft: &Draft,
    file: &str,
    (pushed, percent): (PatchId, u8),
) -> Result<(), NamedError> {
    let (Some(state), Some(entry)) = (draft.channel(file), draft.release(pushed)) else {
        return Ok(());
    };
    let is_done = state.share_of(pushed).is_some_and(|it| it >= percent);
    let was_left = state.live.is_some() && state.has_left(pushed) && !state.names(pushed);
    match !is_done && (was_left || is_overtaken(draft, file, turn_of_push(draft, file, pushed))) {
        true => Err(has_gone_on(draft, file, entry.version)),
        false => Ok(()),
    }
}

fn has_gone_on(draft: &Draft, file: &str, version: &str) -> NamedError {
    let state = draft.channel(file).cloned().unwrap_or_default();
    let mut live = state.live.map_or("its end".into(), |it| version_of(draft, it));
    live.extend(
        state.next.map(|it| format!(" with {} for {}%", version_of(draft, it), state.percent)),
    );
    NamedError::OlderThanLive { version: version.into(), channel: channel_name(file).into(), live }
}

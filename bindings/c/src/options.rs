//! What a job is started with, as C gives it and as we keep it.

use std::ffi::c_char;
use std::fmt::Display;
use std::mem::offset_of;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use patchswarm_runtime::{self as runtime, Code, Controls, Goal, Limits, Manners, Ticket, Trust};
use patchswarm_update::{self as update, Parts, Target};

use crate::failure::Failure;
use crate::text;

/// How to run a job. Zero it, and set `size`, `manifest`, `publisher` and `path`. In every other
/// field, zero or NULL means the default.
#[repr(C)]
pub struct Options {
    /// `sizeof(PatchswarmOptions)`, by which the library knows a header of another version.
    pub size: usize,
    /// The manifest, or a channel: a file or, given a publisher, a URL.
    pub manifest: *const c_char,
    /// The game's id or its publisher's key, as `release` or `publish` printed it. Anyone can sign a
    /// manifest, so build this into the launcher.
    pub publisher: *const c_char,
    /// Where the patch is to appear or, for an update, the game's folder.
    pub path: *const c_char,
    /// The folder for the player's identity and progress. By default it is PATH.state or, for an
    /// update, PATH/.patchswarm/state.
    pub state: *const c_char,
    /// The ticket itself, as the studio's account service sent it. An open patch needs none.
    pub ticket: *const c_char,
    /// An IP address and a port to listen on. By default, any free port.
    pub listen: *const c_char,
    /// The URLs of web mirrors besides the manifest's, with spaces between them.
    pub mirrors: *const c_char,
    /// How long to go on serving others after the save. Players who stay make a launch fast.
    pub linger_s: u64,
    /// See `patchswarm_set_limits`.
    pub up_bits_per_s: u64,
    /// See `patchswarm_set_limits`.
    pub down_bits_per_s: u64,
    /// See `patchswarm_set_upload_budget`.
    pub upload_budget_bytes: u64,
    /// See `patchswarm_set_goal`.
    pub deadline_s: u64,
    /// See `patchswarm_set_goal`.
    pub least_bits_per_s: u64,
    /// For an update: the most extra disk to use. By default, all that is free.
    pub disk_max_bytes: u64,
    // Gains a quiet line (0.3 ms more ping, not 27 to 54). Off because it about halves both rates.
    // Turn it on while somebody plays online. See journal/playing-mode.md.
    /// See `patchswarm_set_playing`.
    pub playing: bool,
    // Gains direct links behind strict NATs (waits of 12 to 13 s, not 51). Off because it changes
    // the player's router. Turn it on when the player has agreed. See
    // journal/other-home-networks.md.
    /// Whether to ask the home router to forward a port, so that more peers can link.
    pub map_port: bool,
    // Off by default: see the runtime's `Options::correct_clock`.
    /// Whether expiry goes by the origins' time alone, in place of the later of that and this computer's.
    pub correct_clock: bool,
    // Gains a right patch in the place of an edited one; not measured. Off because it destroys
    // edits. Turn it on when the user has asked for a repair. See journal/whose-file-is-it.md.
    /// For a download: whether to overwrite a `path` that is there and does not match.
    pub repair: bool,
    // Gains a way back from a bad release; not measured. Off because a replayed manifest could undo
    // a fix. Turn it on for the one run that is meant to go back. journal/updates.md has the
    // updater's design, but no entry weighs this switch.
    /// For an update: whether to go back to an older release.
    pub allow_older: bool,
    // Gains a way to install a release that keeps little of the game. Off because an empty build, an
    // add-on or the wrong folder would otherwise delete a game. Turn it on for the one run that is
    // meant to. See journal/one-state-for-an-install.md.
    /// For an update: whether to replace a game with which the release has little in common.
    pub replace: bool,
    // Gains a hotfix in a second, where a full check reads the whole game. Off because rot that keeps
    // a file's length and time then goes unseen. Turn it on when a player is waiting to play, and
    // leave it off for a repair. See journal/installing-at-the-speed-of-the-disk.md.
    /// For an update: whether to read only what changes, and trust files that have their recorded length and time.
    pub quick: bool,
    /// For an update: the parts to have, with commas between them, or "all", or "," for none. By default
    /// they are those that were last chosen for the game, or else all.
    pub parts: *const c_char,
    /// For an update: the `--product` of the game that is meant, so that a first install takes no other
    /// game of the same key. It is needed if `publisher` is a key, and the game has a product.
    pub product: *const c_char,
    // Off by default: see the runtime's `Options::strict_clock`.
    /// Whether to wait while this computer's clock is refused. By default the origins' time is used instead.
    pub strict_clock: bool,
    // Spares a pin. Off because whoever controls the site then chooses the game. Turn it on for a site of
    // your own that has no lasting key. See journal/an-install-follows-the-ledger.md.
    /// With no `publisher`: whether to take whatever a URL gives.
    pub trust_source: bool,
    /// For an update: the player's account, so that all its installs are on one side of every rollout. The game's
    /// folder remembers it. By default each install draws its own lot.
    pub cohort: *const c_char,
    // Off by default: see the updater's `Options::keep_current`.
    /// For an update that lingers: whether to install each later release, which is otherwise only downloaded.
    pub keep_current: bool,
}

/// [`Options`], checked and copied.
pub(crate) struct Request {
    pub(crate) manifest: PathBuf,
    pub(crate) trust: Trust,
    pub(crate) path: PathBuf,
    pub(crate) linger: Duration,
    limits: Limits,
    manners: Manners,
    mirrors: Vec<String>,
    disk_max: Option<u64>,
    pub(crate) repair: bool,
    allow_older: bool,
    replace: bool,
    quick: bool,
    keep_current: bool,
    parts: Option<Parts>,
    product: Option<String>,
    cohort: Option<String>,
    pub(crate) state: Option<PathBuf>,
    pub(crate) ticket: Result<Option<Ticket>, Failure>,
    listen: Option<SocketAddr>,
    goal: Goal,
    map_port: bool,
    correct_clock: bool,
    strict_clock: bool,
}

impl Request {
    /// # Safety
    ///
    /// `options` must be NULL or hold as many bytes as its `size` says, and its strings be valid.
    pub(crate) unsafe fn read(options: *const Options) -> Result<Self, Failure> {
        // SAFETY: Every version begins with its size.
        let size = unsafe { options.cast::<usize>().as_ref() }.copied().unwrap_or(0);
        // A launcher's header may end before the later fields.
        let earlier = [
            offset_of!(Options, product),
            offset_of!(Options, strict_clock),
            offset_of!(Options, cohort),
        ];
        if size != size_of::<Options>() && !earlier.contains(&size) {
            return Err(Failure::usage(
                "set `size` to sizeof(PatchswarmOptions), with the header of this library's version",
            ));
        }
        // SAFETY: It is no larger than ours, zero is every field's default, and the caller promises the rest.
        unsafe {
            let (given, mut options) = (options.cast::<u8>(), std::mem::zeroed::<Options>());
            given.copy_to_nonoverlapping((&raw mut options).cast(), size);
            let mirrors = text::optional("mirrors", options.mirrors)?.unwrap_or_default();
            mirrors.split_whitespace().try_for_each(runtime::check_mirror)?;
            Ok(Self {
                manifest: anchored(text::required("manifest", options.manifest)?)?,
                trust: Trust::new(
                    parsed("publisher", options.publisher, Code::Usage)?,
                    options.trust_source,
                ),
                path: anchored(text::required("path", options.path)?)?,
                linger: Duration::from_secs(options.linger_s),
                limits: limits(options.up_bits_per_s, options.down_bits_per_s),
                manners: Manners {
                    playing: options.playing,
                    upload_budget: unless_zero(options.upload_budget_bytes),
                },
                mirrors: mirrors.split_whitespace().map(String::from).collect(),
                disk_max: unless_zero(options.disk_max_bytes),
                repair: options.repair,
                allow_older: options.allow_older,
                replace: options.replace,
                quick: options.quick,
                keep_current: options.keep_current,
                parts: parsed("parts", options.parts, Code::Usage)?,
                product: text::optional("product", options.product)?,
                cohort: text::optional("cohort", options.cohort)?,
                state: text::optional("state", options.state)?.map(anchored).transpose()?,
                ticket: parsed("ticket", options.ticket, Code::Credentials),
                listen: parsed("listen", options.listen, Code::Usage)?,
                goal: goal(options.deadline_s, options.least_bits_per_s),
                map_port: options.map_port,
                correct_clock: options.correct_clock,
                strict_clock: options.strict_clock,
            })
        }
    }

    /// What the launcher steers by until the peer has started.
    pub(crate) fn controls(&self) -> Controls {
        Controls::new(self.limits, self.manners, self.goal)
    }

    pub(crate) fn target(&self) -> Target {
        Target { disk_max: self.disk_max, ..Target::new(&self.manifest, self.trust, &self.path) }
    }

    /// Sets all that a download and an update have in common.
    pub(crate) fn adjust_peer(&self, peer: &mut runtime::Options) -> Result<(), Failure> {
        peer.ticket = self.ticket.clone()?;
        if let Some(state) = &self.state {
            peer.state.clone_from(state);
        }
        peer.mirrors.clone_from(&self.mirrors);
        (peer.listen, peer.map_port) = (self.listen, self.map_port);
        (peer.limits, peer.manners, peer.goal) = (self.limits, self.manners, self.goal);
        (peer.correct_clock, peer.strict_clock) = (self.correct_clock, self.strict_clock);
        Ok(())
    }

    pub(crate) fn adjust_update(self, run: &mut update::Options) -> Result<(), update::Error> {
        let refusal = |Failure { code, message }| update::Error::Caller { code, message };
        self.adjust_peer(&mut run.peer).map_err(refusal)?;
        (run.parts, run.product, run.cohort) = (self.parts, self.product, self.cohort);
        (run.allow_older, run.replace, run.quick) = (self.allow_older, self.replace, self.quick);
        (run.linger, run.keep_current) = (self.linger, self.keep_current);
        Ok(())
    }
}

/// The launcher may change its directory while the job runs. Nothing else about the path changes.
pub(crate) fn anchored(text: String) -> Result<PathBuf, Failure> {
    let path = Path::new(&text);
    if path.is_absolute() || text.is_empty() || runtime::is_url(path) {
        return Ok(path.into());
    }
    Ok(std::env::current_dir().map_err(runtime::Error::System)?.join(path))
}

pub(crate) fn unless_zero(number: u64) -> Option<u64> {
    (number > 0).then_some(number)
}

pub(crate) fn limits(up: u64, down: u64) -> Limits {
    Limits { up: rate(up), down: rate(down) }
}

pub(crate) fn goal(deadline_s: u64, least_rate: u64) -> Goal {
    let deadline = unless_zero(deadline_s).map(Duration::from_secs);
    Goal { deadline, least_rate: rate(least_rate) }
}

/// The nearest that the runtime takes.
fn rate(bits_per_s: u64) -> Option<u64> {
    unless_zero(bits_per_s).map(|it| it.clamp(*runtime::RATES.start(), *runtime::RATES.end()))
}

pub(crate) unsafe fn parsed<T: FromStr<Err: Display>>(
    name: &str,
    text: *const c_char,
    code: Code,
) -> Result<Option<T>, Failure> {
    // SAFETY: The caller promises that it is NULL or a string.
    let parsed = unsafe { text::optional(name, text) }?.map(|text| text.trim().parse());
    parsed.transpose().map_err(|reason| Failure::new(code, format!("`{name}`: {reason}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_product_is_read_only_if_the_launchers_header_has_it() {
        let sizes = [
            (size_of::<Options>(), Some("racer")),
            (offset_of!(Options, strict_clock), Some("racer")),
            (offset_of!(Options, product), None),
        ];
        for (size, product) in sizes {
            let (manifest, path) = (c"manifest".as_ptr(), c"path".as_ptr());
            // SAFETY: Zero is every field's default, and the strings are static.
            let request = unsafe {
                Request::read(&Options {
                    size,
                    manifest,
                    path,
                    product: c"racer".as_ptr(),
                    ..std::mem::zeroed()
                })
            };
            assert_eq!(request.ok().map(|it| it.product), Some(product.map(String::from)));
        }
    }

    #[test]
    fn relative_paths_are_fixed_when_the_job_starts() {
        let options = Options {
            size: size_of::<Options>(),
            manifest: c"https://a/manifest".as_ptr(),
            path: c"patch".as_ptr(),
            state: c"state".as_ptr(),
            // SAFETY: Zero is every field's default.
            ..unsafe { std::mem::zeroed() }
        };
        // SAFETY: The options are valid.
        let request = unsafe { Request::read(&options) }.unwrap();
        let here = std::env::current_dir().unwrap();
        assert_eq!((request.path, request.state), (here.join("patch"), Some(here.join("state"))));
        assert_eq!(request.manifest, Path::new("https://a/manifest"));
    }
}

//! What a game is opened with.

use std::ffi::c_char;
use std::sync::Arc;

use patchswarm_runtime::{Code, Trust};
use patchswarm_update::{self as update, Parts, Tokens};

use crate::failure::Failure;
use crate::options::{anchored, parsed, unless_zero};
use crate::text;

/// How to open a game. Zero it, and set `size`, `url`, `publisher` and `path`. In every other field, zero or NULL
/// means the default.
#[repr(C)]
pub struct GameOptions {
    /// `sizeof(PatchswarmGameOptions)`, by which the library knows a header of another version.
    pub size: usize,
    /// The URL of a channel, such as "https://cdn.example.com/skyforge/live.channel", or its file.
    pub url: *const c_char,
    /// The game's id, as `init` printed it. Anyone can sign a release, so build this into the launcher.
    pub publisher: *const c_char,
    /// The game's folder.
    pub path: *const c_char,
    /// The parts to have, with commas between them, or "all", or "," for none. By default they are those that were
    /// last chosen for the game, or else all.
    pub parts: *const c_char,
    /// The game's `--product`. It is needed only if `publisher` is a key, and not the game's id.
    pub product: *const c_char,
    /// The player's account, so that all its installs are on one side of every rollout. By default each install
    /// draws its own lot.
    pub cohort: *const c_char,
    /// An IP address and a port to listen on. By default, any free port.
    pub listen: *const c_char,
    /// The most extra disk that an update may use. By default, all that is free.
    pub disk_max_bytes: u64,
    /// What the player gives to others, until `patchswarm_game_share`.
    pub sharing: Sharing,
    /// Whether the launcher answers `NEEDS_TOKEN`. A game whose players log in needs that.
    pub gives_tokens: bool,
    // Off by default: see `Options::map_port`.
    /// Whether to ask the home router to forward a port, so that more peers can link. Ask the player first.
    pub map_port: bool,
}

/// What a player gives to others. In each field zero means the default, so give 1 for a cap of nothing.
#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Sharing {
    /// The most disk to keep for sharing. By default, a tenth of the game's size.
    pub disk_bytes: u64,
    /// The most to upload for each release. By default the game's size, and at least 1 GB.
    pub upload_bytes: u64,
    /// The highest rate of upload. One below 32,000 is refused. By default, what the line has to spare.
    pub up_bits_per_s: u64,
    /// Whether to upload nothing, even during a download, and to keep nothing.
    pub off: bool,
}

impl From<Sharing> for update::Sharing {
    fn from(sharing: Sharing) -> Self {
        Self {
            enabled: !sharing.off,
            disk_bytes: unless_zero(sharing.disk_bytes),
            upload_bytes: unless_zero(sharing.upload_bytes),
            up_bits_per_s: unless_zero(sharing.up_bits_per_s),
        }
    }
}

impl GameOptions {
    /// # Safety
    ///
    /// `options` must be NULL or hold as many bytes as its `size` says, and its strings be valid.
    pub(super) unsafe fn read(options: *const Self) -> Result<update::GameOptions, Failure> {
        // SAFETY: Every version begins with its size.
        if unsafe { options.cast::<usize>().as_ref() } != Some(&size_of::<Self>()) {
            return Err(Failure::usage(
                "set `size` to sizeof(PatchswarmGameOptions), with the header of this library's version",
            ));
        }
        // SAFETY: It is as large as ours, and the caller promises the rest.
        unsafe {
            let given = &*options;
            let url = anchored(text::required("url", given.url)?)?;
            let publisher = parsed("publisher", given.publisher, Code::Usage)?;
            let publisher = publisher.ok_or_else(|| Failure::usage("`publisher` is missing"))?;
            let path = anchored(text::required("path", given.path)?)?;
            let parts: Option<Parts> = parsed("parts", given.parts, Code::Usage)?;
            let product = text::optional("product", given.product)?;
            let cohort = text::optional("cohort", given.cohort)?;
            let (listen, map_port) = (parsed("listen", given.listen, Code::Usage)?, given.map_port);
            Ok(update::GameOptions {
                tokens: if given.gives_tokens { Tokens::ByEvent } else { Tokens::None },
                sharing: given.sharing.into(),
                disk_max: unless_zero(given.disk_max_bytes),
                adjust: Arc::new(move |run| {
                    run.parts.clone_from(&parts);
                    run.product.clone_from(&product);
                    run.cohort.clone_from(&cohort);
                    (run.peer.listen, run.peer.map_port) = (listen, map_port);
                }),
                ..update::GameOptions::new(url, Trust::Pinned(publisher), path)
            })
        }
    }
}

# Cancelling a pre-load while its channel loaded took back a part of the live game

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A player added `hd` and stopped that download. A `--fetch-only` was cancelled before the web server had answered. The next update ended with 0, and without `hd`.

**Cause.** [The earlier fix](cancelling-a-pre-load-takes-back-the-live-games-parts.md) missed two cancels that come before a run has its release: while the manifest loads, and while it waits for the next release or its ticket.

**Fix.** Neither ends a choice of parts for a run that only fetches.

**Test.** `so_does_one_that_is_cancelled_before_its_channel_has_come`.

**Cost.** In Rust, `load_manifest_unless_stopped` cannot know what the run is for, so it leaves the choices to `cancel`.

# An update that was aimed at the wrong folder left its pin there

Found as new. Severity S3. Mended.

**Found by.** An independent tester, while attacking the fix of [install-forgot-its-pin](install-forgot-its-pin.md).

**How it showed.** `update B.manifest --publisher B --install gameA` was rightly refused as another product. But it had pinned the unpinned game A to B, so A's own
`update` and `verify` then exited with 3.

**Cause.** A first pin is written before the manifest is fetched, when nobody knows yet which game it is meant for. Nothing took it back.

**Fix.** Beside a first pin lies the note `pin.untried`, until a release is admitted under it. If meanwhile a run with that `--publisher` is refused as another product, and the
installed game was signed by another key, the pin passes to that key. A pin under which a release has been admitted stays.

**Test.** `an_update_that_is_aimed_at_another_games_folder_does_not_keep_that_games_releases_out` in `crates/update/src/install/tests/pins.rs`. It was run without the fix, and failed.

**Cost.** One more note, for a while. A misdirected run that gets no manifest cannot be told from one that is meant, so its pin stands, as a mistyped key's does, until
`--publisher` gives the right one.

**Independent check.** An independent tester tried five orders of pinned, misdirected and hostile runs. A pin under which a release had been admitted
always stayed; a new key's untried pin could be taken off by serving that key's other product.
So the pin is [no longer dropped](a-first-pin-could-be-dropped-by-the-server.md).

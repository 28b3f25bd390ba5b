# A running origin never saw a withdrawal that was put beside its manifest

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** An origin was down during a withdrawal, and its supervisor had it back before the operator put the statement's file beside its manifest.
Players went on installing the release.

**Cause.** The file was read only at the start.

**Fix.** A server looks there once a key interval, for a withdrawal only. So does an origin whose manifest is a URL.

**Test.** `a_running_origin_finds_one_that_is_put_beside_its_manifest` in `crates/cli/tests/commands/withdrawals_missed.rs`. It was run without the fix, and
failed.

**Cost.** One look at a file, or one request from each origin, every key interval.

**Independent check.** An independent tester saw the file found by origins and seeders, by path, by URL, under `--also` and behind a link, also after
a pipe or half a file had lain there and after the web server had hung. It was missed behind a link under `--also`, and when a linked folder had been
pointed elsewhere (4 of 4 each); both passed once they were mended (2 of 2).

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

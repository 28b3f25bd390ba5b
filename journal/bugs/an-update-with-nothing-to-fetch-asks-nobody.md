# An update that has nothing left to fetch installs a withdrawn release

Found as new. Severity S2. Open.

**How it showed.** A release was withdrawn, and its origin knew. An install that lacked none of its files was updated to it, with exit code 0, from a
copy of the manifest that had no statement beside it. By the code, so is one that an earlier run had staged in full.

**Cause.** Statements come over links and from mirrors, and an update that needs no download starts no peer.

**Fix.** None yet. It would have to call the origins before it commits, and every update that is finished with no network would wait for those calls
to fail. That was not tried. The guide's advice, to put the statement beside every copy of the manifest, covers the case.

**Test.** The expected failure below, in `crates/cli/tests/commands/withdrawals.rs`.

**Cost.** None.

**Still open.** An update that has nothing left to download asks no origin, so it learns of a withdrawal only from the statement beside its manifest or from an
earlier run. The expected failure is `an_update_that_needs_no_download_hears_of_it_from_the_origin`.

# With every release withdrawn, an origin went back to its old port

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Release 1 was withdrawn, the origin was moved for release 2, and that was withdrawn too. Restarted as `1 --also 2` it took the old port, and latecomers waited.

**Cause.** With no live release, the first one gave the port.

**Fix.** The one with the latest amendment gives it.

**Test.** `with_all_releases_withdrawn_an_origin_stays_on_the_port_to_which_it_was_moved` in `crates/cli/tests/commands/several_releases.rs`.

**Cost.** None.

**Independent check.** The first tester's script passes, as run by a second tester.

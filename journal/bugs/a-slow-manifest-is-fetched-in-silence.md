# No event came while a manifest was fetched

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** From a slow server, a manifest of 1 MB took 20 s, and there was no event in that time.

**Cause.** Events began with the peer, which needs the manifest.

**Fix.** The fetch reports `fetching` once a second, with `--json` and through the library.

**Test.** `events_come_while_a_slow_server_sends_the_manifest` in `crates/cli/tests/commands/slow_web.rs`. Its server now answers only once the event has come. It was run without the fix, and failed.

**Cost.** One more kind of event. `load_manifest_unless_stopped` takes one more argument.

**Independent check.** An independent tester held a manifest back for 4 s, and `fetching` events came meanwhile.

# No event comes while a manifest is fetched

Found as new. Severity S3. Open.

**Found by.** An independent tester of the clients.

**How it showed.** From a slow server, a manifest of 1 MB took 20 s, and there was no event in that time.

**Cause.** Events begin with the peer, which needs the manifest.

**Fix.** None yet. The fetch could report as the check of a file does, before `started`.

**Test.** `events_come_while_a_slow_server_sends_the_manifest` in `crates/cli/tests/commands/slow_web.rs`.

**Still open.** A launcher gets no event until the manifest has come, however slow its server is. The expected failure is
`events_come_while_a_slow_server_sends_the_manifest`.

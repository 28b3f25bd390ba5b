# An update said `saved` and then failed, and `saved` left bytes out

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The peer that fetches ahead could not listen, and turned out not to be needed. The game was ready, and the exit code was 7. In another run the delta
that was fetched ahead was given up, and its bytes were not counted.

**Cause.** The end of the last peer decided the update's result. Only peers that had saved were counted.

**Fix.** Once the game is ready, a peer's failure is a warning. A withdrawal still gives 11. A peer that is given up counts with the bytes of its last `progress`, which it now gives as it ends. Each reason for using a mirror is told once.

**Test.** `a_ready_game_is_a_success_though_a_peer_that_was_not_needed_has_failed` in `crates/cli/tests/commands/update_endings.rs`, and
`a_peer_that_is_given_up_counts_too` beside it.

**Cost.** A launcher learns that lingering has failed only from the log.

**Independent check.** With its port taken, an independent tester's update exited with 0. With a delta given up, `saved` counted 17.7 MB of the 21.6 that the mirror had
sent, and `mirror_used` still gave one reason twice (one run, before given-up peers were counted in full).
Afterwards another tester's run counted 21.4 MB of 21.8, and gave the reason once.

# If an update's plan changed, what was fetched and not applied was fetched again

Found as K19h. Severity S3. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** By reading: a download that did not cover the new plan was deleted whole.

**Cause.** The download holds its generations end to end, so another selection has them at other offsets.

**Fix.** The generations that both plans need are moved to their new places within the file, and the peer finds them there by their hashes.

**Test.** `what_was_fetched_for_one_plan_is_not_fetched_again_for_the_next` in `crates/update/src/install/tests/leftovers.rs`, and
`a_changed_plan_keeps_what_the_peer_had_fetched` in `crates/cli/tests/commands/update_faults.rs`.

**Cost.** None.

# A rollback behind a stale cache ended an update that could have gone on

Found as new. Severity S3. Mended.

**Found by.** The independent check of a studio's changeovers.

**How it showed.** Behind a CDN that kept the old channel, 2 to 6 of 8 players in mid-download exited with 11 at a `rollback`, although both origins had it. Run again, they succeeded.

**Cause.** A neighbour passes on a withdrawal before the ledger that names the next release. The update then looked for that ledger only at the channel's site.
Asking the origins was not enough at first: an origin that no longer served the release hung up as soon as it had given a receipt for the withdrawal, while the caller's request for the ledger was on its way.

**Fix.** If its own ledger lacks the withdrawal, the update asks the origins for theirs, or else reads the store's direct URL. An origin keeps the link to a caller that has announced another ledger.

**Test.** `a_rollback_behind_a_stale_cdn_is_followed_by_way_of_an_origin_or_the_store` in `crates/cli/tests/commands/one_call/closed_swarm.rs`.

**Cost.** One more call to each origin for such a player, and some seconds before the exit if none answers.

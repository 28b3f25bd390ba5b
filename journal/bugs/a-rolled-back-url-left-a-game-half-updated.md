# A half updated game could not finish once its URL gave an older release

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** The studio had `latest.manifest` give the last good release again. A pinned player, whose update had been interrupted, got 3 at every run,
with a game that could not be played.

**Cause.** The manifest that had been kept was used only if the fetch failed.

**Fix.** It is used too if what the URL gives is refused as older. Going back still takes `--allow-older`.

**Test.** `a_rewrite_ends_though_its_manifests_url_has_gone_back_to_an_older_release` in `crates/cli/tests/commands/update_endings.rs`. It was run without the
fix, and failed.

**Cost.** None.

**Independent check.** An independent tester showed that the first fix also began the newer release in a game that was still untouched. Now the old record is put back, and the URL's release is
used: `an_older_release_does_not_have_an_untouched_games_update_finished` in `crates/update/src/install/tests/untouched.rs`.
An independent tester reran the first case, and the game was finished. But a game that was only marked as begun, and wholly old, was now updated to
the release that had been taken back (4 of 4), even a withdrawn one whose origin was down.
What that tester found was mended afterwards.
An independent tester reran six cases and killed about 190 more updates at random, and a game that today's program had begun on always ended playable.
But a pinned game that had had no record was refused the older release for ever, since the pin kept the one that was taken back. After the next fix
the tester reran that case, and it passed.

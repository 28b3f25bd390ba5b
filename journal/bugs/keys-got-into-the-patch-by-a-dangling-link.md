# `publish` could write its keys inside the patch by way of a link that led nowhere yet

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** `--out new/../late/keys`, where `late` was a link to `new/../game` and `new` did not exist, left the secrets in the patch.

**Cause.** [The path was resolved step by step](keys-got-into-the-patch-by-a-missing-folder.md), but such a link was taken for a missing folder.

**Fix.** Its target is resolved in the same way, up to eight links deep. A longer chain, or a loop, is refused with 2.

**Test.** `nor_by_way_of_a_link_through_such_a_folder` in `crates/cli/tests/commands/secrets.rs`. It was run without the fix, and failed. So was
`nor_by_way_of_more_such_links_than_are_followed`, without the refusal.

**Cost.** None.

**Independent check.** An independent tester tried relative, absolute and looping links, and each was refused. A chain of ten links still put the keys
inside the patch, since the ninth was taken for a folder. The refusal was added for that.
An independent tester tried chains of 1 to 60 links and two loops, and no key got into the patch. A chain of 20 links to a folder that exists is still
accepted.

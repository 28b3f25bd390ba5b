# A running origin missed a withdrawal behind a link

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** In two ways. Under `--also` the manifest was a link, and the file was put beside its target. Or the origin ran from `current/`, a link that
was later pointed at the next release, and the file was put beside the old one's manifest. It went on serving.

**Cause.** Where a link led was dropped for releases under `--also`, and was noted only for a link in the last place of a path.

**Fix.** It is noted for every release, and for a link anywhere on the way, when the manifest is read.

**Test.** `a_running_origin_finds_a_withdrawal_where_the_link_to_another_releases_manifest_leads` in `crates/cli/tests/commands/several_releases.rs` and
`a_running_origin_finds_one_though_the_link_to_its_folder_leads_elsewhere_by_now` in `crates/cli/tests/commands/withdrawals_beside.rs`. Both were run without
the fix, and failed.

**Cost.** None.

**Independent check.** An independent tester reran both cases, and the update exited with 11.

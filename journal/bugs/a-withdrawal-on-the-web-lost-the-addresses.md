# A withdrawal on the web took the addresses of moved and added origins with it

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the fixes to the operator's tools.

**How it showed.** A moved origin was down for `withdraw URL`, whose upload was made. Run again with another copy of the key, `withdraw` did not find that origin, which served on.
And an added origin with its manifest on the web and an empty state folder could not start after a withdrawal.

**Cause.** [An earlier fix](an-amendment-hid-a-withdrawal-from-old-launchers.md) moved the list to a second file, which was read only from a disk. The upload replaced the only list on the web.

**Fix.** Whoever loads a manifest from the web and finds its withdrawal also asks for `URL.statement.servers`. `withdraw URL` names that upload.

**Test.** `a_second_withdrawal_by_url_finds_a_moved_origin_with_another_copy_of_the_key` and `an_added_origin_starts_after_a_withdrawal_with_its_manifest_on_the_web` in
`crates/cli/tests/commands/former_servers.rs`. Both were run without the fix, and failed.

**Cost.** One more upload, and one more request, of at most 3 s, at each start with a withdrawn manifest on the web. If that fails, the withdrawal holds without the list.
An origin that is already running does not fetch the list.

**Independent check.** An independent tester reran both first cases, and made the list on the web hang, trickle, fail, be missing or be cut. Players
and origins heeded the withdrawal each time, and a player at most 3 s later.

# A channel behind signed links installed nothing

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** One URL redirected each path to a link that was signed for that path, as the manual advises. Every `update` by its channel ended with 7.

**Cause.** The manifest was asked for beside the redirect's target, with the channel's signature.

**Fix.** If a redirect adds a query, loading the channel tries the live manifest beside the target. After a refusal it forgets the redirect, so players and following servers look beside the URL that they were given.

**Test.** `a_channel_may_redirect_to_a_link_that_is_signed_for_one_file_or_for_a_folder` in `crates/cli/tests/commands/between_runs.rs`.

**Cost.** One or two more requests each time that such a channel is loaded.

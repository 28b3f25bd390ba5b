# A channel behind links with a token in the path installed nothing

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients.

**How it showed.** Each file's URL led to `/blob/TOKEN`, and every update ended with 7.

**Cause.** The manifest was looked for only beside the channel's link, unless that had a new query and refused it.

**Fix.** After any redirect to another path or query, a refusal or an absence sends the player to the URL that it was given.

**Test.** `each_file_may_lead_to_a_link_whose_path_is_its_token`, which was seen to fail without the fix.

**Cost.** One more request each time that such a channel is loaded.

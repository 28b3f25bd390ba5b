# A channel behind links with a token in the path installed nothing

Found as new. Severity S3. Mended.

**Found by.** An independent test of the clients.

**Promises.** Z112.

**How it showed.** Each file's URL led to `/blob/TOKEN`, and every update ended with 7.

**Cause.** The manifest was looked for only beside the channel's link, unless that had a new query and refused it.

**What was tried.** Going back to the URL that was given after any refusal or absence behind a redirect. An independent test then moved a site, withdrew a release and deleted its manifest. Players took the old site's copy, and installed it.
That is worse, so the change was undone. `a_manifest_that_is_gone_behind_a_redirect_is_not_taken_from_the_old_site` guards against it.

**Fix.** If the live manifest is not beside the channel's link, its own URL is asked where it leads, and none of the file is read. That URL is used only if it redirects to a link with a new query, or to another path on the site of the channel's link.

**Test.** `each_file_may_lead_to_a_link_whose_path_is_its_token` was the expected failure. `or_to_a_store_that_has_no_file_for_a_wrong_token` was seen to fail too.

**Cost.** Each load of a channel that redirects begins one or two more requests, and up to four behind such links.

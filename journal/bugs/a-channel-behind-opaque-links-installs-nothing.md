# A channel behind links with a token in the path installed nothing

Found as new. Severity S3. Open.

**Found by.** An independent test of the clients.

**How it showed.** Each file's URL led to `/blob/TOKEN`, and every update ended with 7.

**Cause.** The manifest is looked for only beside the channel's link, unless that has a new query and refuses it.

**What was tried.** Going back to the URL that was given after any refusal or absence behind a redirect. An independent test then moved a site, withdrew a release and deleted its manifest. Players took the old site's copy, and installed it.
That is worse, so the change was undone. `a_manifest_that_is_gone_behind_a_redirect_is_not_taken_from_the_old_site` guards against it.

**What to try.** Go back only if the manifest's own URL redirects to such a link too. That needs a request which shows a redirect and fetches no file, since an origin reads its channel every second.

**Still open.** If each of a site's files redirects to a link whose token is in its path, or whose store answers 404 for a wrong token, `update` by a channel exits with 7. Promote each release with its `--url`. The expected failure is `each_file_may_lead_to_a_link_whose_path_is_its_token`.

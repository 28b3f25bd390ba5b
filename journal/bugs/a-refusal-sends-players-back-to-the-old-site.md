# A refusal behind a signed link sent players back to the old site

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers, as a lead.

**How it showed.** A moved site redirected its channel to a link with a token. The new site answered 403 for a manifest that had been deleted, as buckets do. `update` took the old site's copy, beside which no withdrawal is written, and installed it.

**Cause.** A refusal was taken to show that [the link held for one file](a-channel-behind-opaque-links-installs-nothing.md).

**Fix.** The player goes back to the URL that it was given only if the manifest's redirects to such a link too.

**Test.** `nor_is_a_manifest_that_a_signed_link_refuses_taken_from_the_old_site`, which was seen to fail without the fix.

**Cost.** A site that redirects only its channel to a link for one file, and serves the manifests itself, must promote them with `--url`.

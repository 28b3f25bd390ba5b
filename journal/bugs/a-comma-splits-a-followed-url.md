# `PATCHSWARM_FOLLOW` split a URL at its commas

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A server that was given `https://cdn/a,b/live.channel` followed two places that do not exist.

**Cause.** The variable was split at every comma.

**Fix.** A comma in a URL parts two channels only after `.channel`, or before a space, an absolute path or another URL.

**Test.** `a_channels_url_may_hold_commas`.

**Cost.** A relative path after a URL that does not end in `.channel` needs a space after its comma.

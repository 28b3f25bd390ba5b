# A half updated game could not be finished without the server of its manifest

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** An update whose manifest is a URL was killed in a rewrite in place. With no network the same command exited with 7, and the pak stayed absent. So it
would if the studio took a withdrawn manifest down.

**Cause.** The manifest is fetched first, and the install kept no copy.

**Fix.** Before its first change to the game, an update keeps the manifest and a hash of its URL. If that same URL fails while the game is half updated to that release,
the copy is used, under the same pin, with a warning. A Rust launcher sets `options.peer.location` for this.

**Test.** `a_rewrite_ends_though_its_manifest_is_no_longer_on_the_web` in `crates/cli/tests/commands/update_endings.rs`.

**Cost.** One more synced file during an update. If the URL has meanwhile come to name a newer release and cannot be reached, the run ends with 0 at the older one, which
`saved` names.

**Independent check.** An independent tester finished 29 of 29 interrupted rewrites while the URL gave 404 or 503. If it gives a web page or an empty file instead, as
behind a captive portal, the run exited with 3 and the pak stayed absent (6 of 6). That is mended too, and shown by `a_rewrite_ends_though_its_manifests_url_gives_a_web_page`.
Another tester then finished 6 of 6 such rewrites.

# Playing during the download made a rewrite in place depend on the network

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** During the download the old game saved `settings.ini`, which it ships. The pak was rewritten, and only then was a second download planned. Offline, or with the release withdrawn, the pak stayed absent.

**Cause.** The rewrite began on the survey from before the download, and looked again only at the paks.

**Fix.** Before it begins, the staged files are hashed, and the files that stay or that it reads are looked at. If one has changed, the update plans again while the game can still be played.

**Test.** `what_is_changed_during_the_download_is_made_good_before_the_rewrite` in `crates/update/src/install/tests/before_a_rewrite.rs`. It was run without the fix, and failed.

**Cost.** An update that rewrites in place reads its other new files once more. A file that is changed during the rewrite itself, when the game must not run, still needs a download.

**Independent check.** None yet.
An independent tester reran the first case, changed a shipped file during other downloads, and rewrote respelled paks on exFAT. Each update ended
right, and the delta was not fetched twice.

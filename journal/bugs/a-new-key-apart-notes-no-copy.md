# A key that lies apart notes no copy, so `withdraw` misses production

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** After a handover to a key that lay apart, a release went from staging to production with `--copy`. `withdraw` ended with 0 and wrote nothing there. A new origin that followed production said yes, and a player installed the release.

**Cause.** `promote` looked for the release's `--out` only around the key that it was given. If it found none, it noted nothing and said nothing.

**Fix.** It looks around the keys that have handed over to that one too, as `withdraw` does. If it still finds none, or cannot write there, it notes the copy beside the key, and warns.

**Test.** `a_new_key_that_lies_apart_notes_its_copies_in_the_releases_folder` and `a_key_that_finds_no_such_folder_notes_them_beside_itself`, which both failed before.

**Cost.** `withdraw` exits with 7 while a site that this note names is out of reach. A job that checks the site out at a new path for each run must delete the note. No other command waits for such a site.

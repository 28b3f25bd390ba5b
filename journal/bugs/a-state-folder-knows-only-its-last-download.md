# A state folder knows only its last download

Found as new. Severity S3. Open.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** Download A was stopped, and patch B was fetched with the same state folder. A was then resumed and cancelled, and its download was
kept.

**Cause.** `file.json` vouches for one path. A download that it does not vouch for may hold somebody's work.

**Fix.** None. A record for each path would mend it, but one that outlived its download would give the right to delete a player's file, and keeping
too much is the lesser harm.

**Still open.** A state folder remembers only its last download. If an earlier one is resumed, `cancel` does not delete it, and says so. Use a separate state folder for each download that may be unfinished at one time.
The expected failure is `a_cancel_deletes_a_download_whose_state_folder_has_served_another_since`.

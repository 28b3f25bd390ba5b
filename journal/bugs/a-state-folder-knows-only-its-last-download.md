# A state folder knows only its last download

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** Download A was stopped, and patch B was fetched with the same state folder. A was then resumed and cancelled, and its download was
kept.

**Cause.** `file.json` vouches for one path. A download that it does not vouch for may hold somebody's work.

**Fix.** `file.json` also keeps, as `unfinished`, the record of each other download whose partial is still there. Such a record holds the partial's time of birth, so it
vouches for no file that takes the name later. A folder's `paths.json` is kept under its patch's id meanwhile. Files without the new field are read as before.

**Test.** `a_cancel_deletes_a_download_whose_state_folder_has_served_another_since` and `an_early_cancel_deletes_each_folder_that_one_state_folder_has_begun`.

**Cost.** A record and a list of paths for each unfinished download.

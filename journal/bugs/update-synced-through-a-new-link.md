# `update` failed at its last step if a folder of the game became a link

Found as new. Severity S3. Mended.

**Found by.** A developer, with the model test.

**How it showed.** In 5 of 5,000 fresh seeds of the model test, and then on a real process. The old version had `maps/north/`, and the new one had `data/north/`
and a link from `maps` to `data`. The run exited with 1, "maps has become a link", and left the game not ready. The next run finished.

**Cause.** The commit synced the folder of every changed path, and found the dropped `maps/north` again through the new link. The check of the way refused that.

**Fix.** A folder that is reached only through a link is left out. The link's own folder is synced.

**Test.** `a_folder_may_become_a_link_to_one_that_holds_the_same_names` in `crates/update/src/install/tests/outcomes.rs`.

**Cost.** None.

# Releases that changed places lost their labels

Found as new. Severity S3. Mended.

**Found by.** An independent test of the core, by reading.

**How it showed.** In a test of the state folders, the release that moved to the top got the other one's labels. A repairing server would have lost the signatures of its waiting blocks.

**Cause.** Only files that name their patch were moved, and `labels` names none.

**Fix.** The labels are given their patch's name before the move, and the other patch's are put under its own.

**Test.** `two_releases_that_change_places_keep_their_labels_and_notes`, which was seen to fail without the fix.

**Cost.** None.

# A hotfix overwrote a stopped fetch's evidence

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** A player stopped a fetch that held unjudged bad blocks, installed a hotfix, and resumed. The blocks were not found again, and their polluter went free.

**Cause.** All releases shared one file of labels.

**Fix.** When another patch opens the state folder, the labels are put aside under the last one's name, and come back when that runs again.

**Test.** `a_stopped_download_finds_its_labels_after_another_release_has_run`.

**Cost.** Up to eight more files of labels in a game's state folder.

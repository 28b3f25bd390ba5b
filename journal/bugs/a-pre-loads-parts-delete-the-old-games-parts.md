# A pre-load's choice of parts deleted parts of the live game

Found as new. Severity S1. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** After `--fetch-only --parts base` for the next version, a plain update of the live one removed its other parts.

**Cause.** An install had one choice, and a fetch overwrote it.

**Fix.** A fetch notes its parts with its objects, under its release. They become the install's choice when that release, or a fix of it, is installed, unless the player has chosen otherwise since.

**Test.** `the_parts_of_a_preload_count_only_for_its_release`.

**Cost.** The new note `fetched`, which is kept twice.

# An untouched game stayed half updated while the player was offline

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** An update was killed between a rewrite's journal and its first change. Offline, the next one asked for a yes for ever, while `installed` said `half_updated`.

**Cause.** The journal was taken up, and its yes awaited, before anything could take the commit back.

**Fix.** Such a rewrite is given up if the first question gets no answer, or if the manifest cannot be loaded. The update then waits like any other, with the old game on record.

**Test.** `a_rewrite_that_has_changed_nothing_is_taken_back_while_the_player_is_offline`.

**Cost.** The rewrite is planned and tried out again, from the objects that are there.

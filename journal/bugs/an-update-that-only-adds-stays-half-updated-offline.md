# An update that only added files stayed half updated while the player was offline

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** An update was killed between two new files. With no origin, the next one asked for ever, while `installed` said `half_updated`.

**Cause.** It was taken back only once the wait for a yes had ended.

**Fix.** It is taken back as soon as the first question gets no answer.

**Test.** `an_update_that_has_only_added_files_is_taken_back_while_the_player_is_offline`.

**Cost.** The added files are made again from the download, or fetched again if a short disk has not kept that.

# A later part took `playable` back

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs.

**How it showed.** An update was killed while it moved a later part in. `installed` said `half_updated`, though the first part was intact.

**Cause.** Every commit counted as a mix.

**Fix.** A commit that only adds parts of the installed release is `playable`, if the earlier parts are as they were verified.

**Test.** `a_game_stays_playable_while_a_later_part_is_moved_in`.

**Cost.** None.

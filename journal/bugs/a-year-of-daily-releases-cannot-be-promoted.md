# The 257th daily release cannot be promoted

Found as new. Severity S3. Mended.

**Found by.** An independent test of a studio's work.

**How it showed.** Each day's release added a file that stayed. The 257th `promote --copy` exited with 2.

**Cause.** Each release that had first had an object stayed listed, and a channel lists at most 256.

**Fix.** No base is listed for an object that lies beside the channel, where servers look too.

**Test.** `a_channel_lists_no_base_whose_objects_lie_beside_it`.

**Cost.** Without `--copy` the limit stands, and its message names that option.

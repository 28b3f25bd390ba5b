# A damaged copy of a channel is not mended

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin whose copy of a channel had rotted served nothing after a later restart with the web down.

**Cause.** The damaged file stayed in place until a promotion, as the mark that holds up deleting.

**Fix.** The file is moved aside, where it is still that mark, and the copy is written again.

**Test.** `a_damaged_copy_of_a_channel_is_written_again_and_still_holds_up_deleting`.

**Cost.** None. A copy that the system cannot read at all is still left alone until a promotion.

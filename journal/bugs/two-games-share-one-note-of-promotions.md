# Two games shared one note of promotions

Found as new. Severity S3. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** A job staged two games' channels at one path. The first game's renewal and handover were then refused.

**Cause.** The note went by the path alone.

**Fix.** Its name goes by the product too. It lists the channel's keys, and counts only for a channel that has one of them. No released program has written the earlier form.

**Test.** `two_games_that_are_staged_at_one_path_have_a_note_each`.

**Cost.** None.

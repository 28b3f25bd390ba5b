# Refused offers ended the probing for accepted ones

Found as new. Severity S3. Mended.

**Found by.** A unit test, once a player read its whole socket in one turn.

**How it showed.** After a burst of a hundred offers, a player probed for none of them.

**Cause.** Each offer's task took one of 64 places, and the oldest gave way. The refusals came last, and so pushed out all that had been accepted.

**Fix.** Offers that get only a reply have places of their own.

**Test.** `a_seeder_gets_few_punches_and_each_sends_under_three_times_its_cost`.

**Cost.** None.

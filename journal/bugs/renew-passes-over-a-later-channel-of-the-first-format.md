# `renew` passes over a later channel of the first format on a mirror

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** An earlier program had promoted twice, and the job still had the first file. With origins that follow no channel, `renew` ended with 0, and the upload put the replaced release back.

**Cause.** Only a copy with the same id counted, and each grant of format 1 has an id of its own.

**Fix.** For such a file, a later one of its name also counts if it lists this one's release as an earlier one.

**Test.** `an_old_copy_of_the_first_format_is_not_renewed_if_the_mirror_has_a_later_one`, which failed before.

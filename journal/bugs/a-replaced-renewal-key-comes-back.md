# A key that was replaced comes back with a restored site

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A leaked renewal key had been replaced. The site was then restored, or lost and made again. The next `promote` ended with 0, the leaked key renewed again, and the job's did not. A file from before a handover was likewise signed with the old key.

**Cause.** `promote` took the keys from the file alone, or from `renewal.key`.

**Fix.** Its note of the file has the renewal key too, and counts if the file is older or gone. A file from before its handover is refused. A replaced renewal key is noted beside the publisher's, and a new site does not take it unasked.

**Test.** `a_renewal_key_that_has_been_replaced_does_not_come_back` and `nor_does_a_publishers_key_that_has_been_handed_over`, which both failed before.

**Cost.** Once any channel has replaced `renewal.key`, the first channel of a new site needs `--renewal-key`.

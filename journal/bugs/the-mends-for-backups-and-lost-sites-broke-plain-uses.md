# The mends for backups and lost sites broke plain uses

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes, on the real programs. None was in a release.

**How it showed.** A beta that was begun again took a renewal key that had leaked since. A rebuilt site kept a lost renewal key in silence. `promote --copy` failed with a key from a pipe, and waited for a job's earlier checkout.
A backup's unreadable `copies.txt` kept a withdrawal from the other sites, and a read-only backup with no `public/` still waited for a site that was gone. Rot in such a backup stopped `vouch`.

**Cause.** [A lost file's note](a-replaced-renewal-key-comes-back.md) went before the site's other channels. [The note beside the key](a-new-key-apart-notes-no-copy.md) had to be written.
[The search of all backups](a-backups-key-withdraws-past-the-original.md) ended at its first failure, and knew a read-only one by its `public/`.

**Fix.** A lost file's renewal key counts only for a site's first channel, if it has not been replaced, and `promote` says so. The note beside the key is left out where it cannot be written, and only `withdraw` waits for its sites. Rot in a read-only backup's statement is passed over.
A withdrawal goes to every place that is found before it fails for a note. A folder with no `public/` goes by its own permissions.

**Test.** `a_beta_that_is_begun_again_takes_no_renewal_key_that_has_been_replaced_since`, `only_a_withdrawal_waits_for_the_earlier_checkout_of_a_job_with_only_the_key`, `rot_in_a_read_only_backup_holds_up_no_command`, `a_key_from_a_pipe_copies_a_release_from_site_to_site`, `a_backups_note_that_cannot_be_read_keeps_the_withdrawal_from_no_site`
and `a_site_that_only_a_backup_still_notes_can_be_given_up`, which all failed before.

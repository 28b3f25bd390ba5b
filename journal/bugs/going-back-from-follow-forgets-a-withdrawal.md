# An origin that went back from `--follow` forgot a withdrawal

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A vouched origin began to follow with another state folder, and confirmed a withdrawal. Under its old command it then said yes.

**Cause.** The former state folder kept its vouch, and missed the withdrawal.

**Fix.** A following origin deletes the vouches in the state folder beside its key, unless it uses that folder. It cannot know of one that `--state` had named elsewhere, which is then [an old disk](a-lone-origin-with-an-empty-disk-says-yes.md).

**Test.** `nor_does_one_that_goes_back_to_the_state_folder_that_it_had_before_it_followed`, which was seen to fail without the fix.

**Cost.** Going back takes a new `vouch`.

# Another spelling of a channel deletes the live release

Found as new. Severity S1. Mended.

**Found by.** An independent review of the design.

**How it showed.** A seeder was restarted with `./live.channel` for `live.channel` while that file was stale. It took the stale one, and deleted the live release.

**Cause.** The store knew a channel only by a hash of its path, and took an unreadable copy for none.

**Fix.** What is read is compared with every kept channel of that product and name that shares a key with it. A copy that cannot be read is not overwritten, and forbids deleting until a promotion is seen.

**Test.** `nor_on_that_of_a_stale_one_whose_path_is_spelled_anew_or_whose_copy_has_rotted`.

**Cost.** A server whose only copy has rotted serves what the web lists, as a new server does.

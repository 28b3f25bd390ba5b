# A rollback in the other order withdraws the good release

Found as B122. Severity S1. Mended.

**Found by.** An independent review of the manual's caveats.

**How it showed.** The studio promoted the good release first, and then ran `withdraw CHANNEL`. Both exited with 0, and the good release was gone for ever.

**Cause.** Nothing on the command line said which release was meant.

**Fix.** The command line must single the release out: by `--release`, by a key that lies in the live release's own `--out`, or by a key that has signed no other release of the channel. For that last test, a channel always lists the release that was live before.

Refusing only after a step back would not do, since a fix that is promoted in between has a higher number. `unlock` needs no such rule, as its key opens one release. An amendment can be undone.

**Test.** `the_release_that_has_replaced_the_bad_one_is_not_withdrawn_in_its_stead` and `a_release_can_be_named_by_its_version_or_its_id_though_it_is_no_longer_live`.

**Cost.** A studio that keeps its key in one place must add `--release`.

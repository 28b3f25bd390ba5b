# A stale channel of format 1 undoes a rollback

Found as new. Severity S1. Open.

**Found by.** An independent test of the latest fixes.

**How it showed.** The program of fea3be8c promoted 1.0, 1.1 and 1.0. After the upgrade, the copy that named 1.1 was put on the web. New players installed 1.1, `renew` signed that copy, and an origin that was restarted under another URL took it up.

**Cause.** A grant of format 1 has [no id](an-origin-mixes-up-two-channels-of-one-name.md) but its own hash, so two such grants pass for different channels.

**What to try.** Compare a grant of format 1 by product and name.

**Still open.** A stale copy of a channel that an earlier version of patchswarm wrote is not known to be stale by origins or by `renew`, so it can install a release that was rolled back. Withdraw such a release. The expected failure is `two_grants_of_format_1_are_states_of_one_channel`.

# `vouch` and `withdraw` pass over a share that comes back while they run

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** A site's share was away when the command began, and back seconds later. `vouch` missed the withdrawal there, and `withdraw` succeeded without writing there. A withdrawn release was then installed.

**Cause.** Each looked again at its end whether the site was in reach.

**Fix.** Each goes by what was out of reach when it read or wrote.

**Test.** `vouch_fails_for_a_site_that_came_back_too_late_to_be_read` and `withdraw_fails_for_a_site_that_came_back_too_late_to_be_written`.

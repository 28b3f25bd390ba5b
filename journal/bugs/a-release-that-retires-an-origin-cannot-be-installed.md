# A release that retires the first origin cannot be installed

Found as new. Severity S2. Open.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** The studio left the first of two origins out of its next release. The other could not serve it, and players stalled.

**Cause.** Keys are given out by place in the list. An address that the earlier manifest has should keep its key.

**Still open.** `release --keys` gives each `--origin` the key of its place in the list. Keep the origins in their order, and drop only the last.
The expected failure is `an_address_keeps_its_key_wherever_it_stands_in_the_list`.

# A release that retires the first origin cannot be installed

Found as new. Severity S2. Mended.

**Found by.** An independent test of a studio's work, on real processes.

**How it showed.** The studio left the first of two origins out of its next release. The other could not serve it, and players stalled.

**Cause.** Keys are given out by place in the list. An address that the earlier manifest has should keep its key.

**Fix.** An address that the earlier manifest has keeps its key and its rank. A new address takes the key of the first origin that is left out. No server can serve two releases whose keys differ at one place in the list, so `promote` stops serving the earlier ones, and names the other channels that still have one live.

**Test.** `an_address_keeps_its_key_wherever_it_stands_in_the_list` and `a_release_that_retires_the_first_origin_is_served_by_the_second`.

**Cost.** A release that retires any origin but the last must be promoted on every channel that the servers follow.

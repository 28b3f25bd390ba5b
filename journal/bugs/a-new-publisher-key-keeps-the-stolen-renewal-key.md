# A new publisher's key keeps the stolen renewal key

Found as new. Severity S1. Mended.

**Found by.** An independent test of keys and handovers.

**How it showed.** After a handover, a thief of `renewal.key` renewed an old copy of the channel, and a launcher that pinned the new key installed by it.

**Cause.** A promotion inherited the renewal key, also across a handover.

**Fix.** A handover takes `renewal.key` beside the new key, and makes it if need be. It refuses that file if it renews the old key's channels.

**Test.** `a_handover_retires_the_renewal_key`.

**Cost.** The daily job needs the new file. `promote` says so.

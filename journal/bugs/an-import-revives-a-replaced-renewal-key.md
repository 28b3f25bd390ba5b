# An import revives a replaced renewal key

Found as new. Severity S2. Mended.

**Found by.** The independent test of the upgrade from 7b128498.

**How it showed.** A leaked renewal key that only an expired beta still named could renew the live channel again.

**Cause.** Every channel's key was granted, and one renewal covers all channels.

**Fix.** The game gets one key. The import prefers one that is not noted as replaced, then an unexpired channel's, then the named one's, and then the latest.

**Test.** `only_the_named_channels_renewal_key_is_granted`.

**Cost.** A job that has another channel's key must be given that one.

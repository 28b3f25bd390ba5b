# A leaked origin key came back by its address

Found as new. Severity S1. Mended.

**Found by.** An independent test of the studio's commands.

**How it showed.** An added origin's key leaked, and its release was withdrawn. Two releases later the address was listed again, and `release` signed the leaked key into it.

**Cause.** `release` took the key of any amendment in a neighbouring folder, however old.

**Fix.** Only the latest release that has the address counts. A key that any withdrawn release lists is not taken from another folder, and `release` warns of that.

**Test.** `the_key_of_a_withdrawn_releases_added_origin_does_not_come_back`.

**Cost.** After a withdrawal for another reason, such an origin must be restarted with its new key too, unless the release of `--keys` lists it.

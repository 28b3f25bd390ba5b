# A second site's import drops what the former key signed

Found as new. Severity S1. Mended.

**Found by.** The independent test of the upgrade from 7b128498.

**How it showed.** The second `repair` of a game that had been handed over lost a withdrawal and an unlock, and overwrote their files.

**Cause.** A retired key's statements were taken only into a game's first ledger.

**Fix.** They are taken with any channel that the present owner has signed and no ledger has changed. With another, the import refuses. A statement that waits for its channel's import is not overwritten.

**Test.** `a_second_site_brings_what_the_former_key_has_signed` and `an_old_file_that_comes_back_brings_no_statement_of_a_retired_key`.

**Cost.** Until a channel's first promotion, a thief who has the retired key and can upload to the site can have that key's releases withdrawn.

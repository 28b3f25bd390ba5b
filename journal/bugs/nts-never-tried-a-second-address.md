# NTS never tried a name's second address

Found as new. Severity S3. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** With the first of a name's two addresses dead, the origin had no time after a minute. Plain NTP turned to the second.

**Cause.** We gave up on a key exchange before the library gave up on the first address, and each request went to that address too.

**Fix.** Each step of the exchange gets 3 s, and each attempt sends its requests to the next address.

**Test.** `a_name_whose_first_address_is_dead_is_asked_at_the_next_by_nts`, against chrony.

**Cost.** Any address but the first takes two key exchanges, since only an exchange tells the port.

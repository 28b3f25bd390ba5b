# An origin ignored an NTP server's kiss of death

Found as new. Severity S3. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** After `RATE` or `DENY`, an idle origin asked three times as often.

**Cause.** A kiss counted as any failure, and failures are retried sooner.

**Fix.** As RFC 5905 asks, `DENY` and `RSTR` end all requests to that address. `RATE` begins a rest of 2 s between requests, which doubles with each kiss and shrinks with each answer.

**Test.** `a_kiss_of_death_slows_or_ends_the_requests` in `crates/time/src/lib.rs`.

**Cost.** Only a restart asks a denying address again. The NTS library passes no kiss on in time, so this holds only for plain NTP.

# One lookup that hangs hides name servers that work

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to the transport and to expulsion.

**How it showed.** After its silent name servers were replaced, a player took 57 s to find the origin. It used to take 2 s.

**Cause.** [Lookups were shared](silent-name-servers-use-up-a-players-open-files.md) for as long as they ran.

**Fix.** A lookup is shared for 10 s at most.

**Test.** `a_lookup_that_hangs_does_not_hide_name_servers_that_work`. The other fix's test allowed one lookup in all, and now allows one in 10 s.

**Cost.** With silent name servers, each name has a few lookups in progress, and not one.

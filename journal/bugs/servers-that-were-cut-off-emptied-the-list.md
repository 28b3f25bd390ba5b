# Servers that were cut off from their seeders emptied the list

Found as new. Severity S3. Mended.

**Found by.** Reading `serve`, to see when a newcomer would still find nobody with the origins down.

**Cause.** A seeder's lease ran out 18 s after it was last heard. Servers that nobody could call, but that could still write to the store, so published an empty list, just when newcomers could not reach them either.

**Fix.** No lease runs out while no seeder at all is heard. The list stays for the 15 minutes after which a silent seeder is forgotten.

**Test.** `servers_that_hear_no_seeder_keep_the_list_as_it_was_until_they_forget_them`, and the scene `outage` of `scripts/test-service`.

**Cost.** If a whole fleet is killed with no warning, players dial its addresses for 15 minutes, and each waits up to 2.5 s before it calls an origin.

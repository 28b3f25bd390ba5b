# Sparing far players left their work to the seeders

Found as new. Severity S3. Mended.

**Found by.** A developer, when a change to the handshake turned a simulated test red.

**How it showed.** Two late players took over a quarter of the patch from the studio, beside twelve idle players. That happened under about 7 of 48 salts before the change, and about 20 after it.

**Cause.** Links that opened while a player's own line was full seemed far. It spared one more far neighbour every 250 ms, but each still sent for seconds what it owed. So it had spared nearly all when the downlink ran dry, and seeders then made up the loss.

**Fix.** The next neighbour is spared only once the last has sent all that it owed. The studio's share is now 17 to 19% under all 48 salts.

**Test.** `sparing_far_players_does_not_leave_the_work_to_seeders` in `lab/sim/tests/bill.rs`.

**Cost.** A player takes longer to stop asking neighbours that really are far. In one simulated run of `regions`, with the changes to the handshake too, 16.5% of the bytes crossed between sites, and 12.5% before.

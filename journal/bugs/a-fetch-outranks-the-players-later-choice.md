# A pre-load's parts outranked the player's later choice

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to installs.

**How it showed.** A player pre-loaded fewer parts, and then named the installed ones again for the live game. The day's update deleted a part all the same.

**Cause.** A choice counted as new only if it differed from the remembered one, which a fetch no longer changes.

**Fix.** It also counts if it gives the live game other parts than the fetch's choice would.

**Test.** `choosing_the_installed_parts_again_outranks_a_fetch_of_fewer`.

**Cost.** A launcher that names the live game's parts at every check must name the pre-load's again to install those. The objects are kept.

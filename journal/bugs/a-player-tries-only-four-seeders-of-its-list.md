# A player tries only four seeders of its list

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** The origin and 30 of 40 listed seeders were out of reach. Seven to nine of 24 players had no link after 70 key intervals.

**Cause.** Until a region had answered, a player called only its ticket's first four seeders there, for ever. It never knew more than the first 28.

**Fix.** A peer that gets no stamps, and either gets no block or finds every region silent, goes through the whole list within the usual limit on dials. It pauses as usual when seeders say that they are full. This holds for seeders too.

**Test.** `with_no_origin_every_player_finds_the_only_seeder_that_is_up`. All 24 players of the reproduction now save.

**Cost.** A player that is wholly offline goes on dialling a dozen listed seeders in each key interval.

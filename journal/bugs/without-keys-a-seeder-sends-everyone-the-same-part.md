# Without keys, a seeder sends every player the same missing part

Found as new. Severity S2. Open.

**Family.** Slow downloads.

**Found by.** The independent test of late and unfinished launches.

**Promises.** 5a, 5c.

**How it showed.** The only origin died halfway, beside a seeder that could send the whole patch in 23 s. One real player finished after 10 s, and thirty after 99 and 105 s, in two runs. With the origin alive they took 17 s.

**Cause.** Without keys only a whole generation can be passed on. The seeder shares its line equally, and all players gather the same generations, so each goes out once for every player.

**Fix.** None yet. [An attempt](../three-rules-that-were-not-kept.md) gave each generation to one taker first. Real players then waited 71 s, which is still too long.

**Test.** In the expected failure below, 24 simulated players wait 61 s beside a seeder that could send everything in 11 s. It allows 40 s.

**Cost.** None.

**Still open.** With no origin in reach, players that lack the same part each fetch it from the seeders. Thirty players of one seeder took six times as long as with an origin.
The expected failure is `without_keys_a_seeder_sends_each_missing_generation_about_once`, in `lab/sim/tests/waits.rs`.

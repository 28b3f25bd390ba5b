# When a region's servers fail, its players mob some of the others

Found as new. Severity S2. Open.

**Found by.** [A run of 25,000 real players](../fifty-thousand.md#at-25000-a-regions-failure-made-four-expulsions-late) on three continents.

**How it showed.** Two of four origins and 400 of 800 seeders crashed at 60 s. Four polluters who struck 12 to 18 s later were expelled after 2.4 to 3.9 key intervals. The same launch with 1,600 players kept every promise.

**Cause.** Not traced. We have the records of four surviving seeders. Two hardly noticed the failure. The other two, which were the last peers to expel, opened up to 196 links in 5 s, where the others opened 35 at most.
Their loops were on time, but their keys came up to 4 s late, and they sent as little as a tenth of their usual blocks. So their lines, of 20 Mbit/s, were probably full of calls.

Both had restarted at 50 s. With a list of seeders, an origin may know of few but those that have called it lately, and name the same ones to all who fall back on it (`mesh/directory.rs`). That is a guess.
We do not know why the first proofs were late, since we lack the witnesses' records.

**Fix.** None yet. Run `scenarios/kestrel-25k.toml` in the simulator first, and count the calls to each seeder.

**Test.** None. It has shown only on 224 machines.

**Cost.** None.

**Still open.** For half a minute after half of a large launch's servers had failed at once, expulsion took up to four key intervals. No bad block passed, and every player finished.

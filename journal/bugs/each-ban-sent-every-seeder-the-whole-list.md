# Each ban sent every seeder the whole list

Found as new. Severity S3. Mended.

**Found by.** Reading the fix of [the late bans](a-large-fleet-heard-of-bans-late.md) with a launch in mind, in which bans never stop.

**How it showed.** Among 8,000 seeders and a ban a second, one seeder fetched 5.0 MB of lists in 108 s, past every cache. For the fleet that is 370 MB/s from the bucket, and it grows with the square of the fleet.

**Cause.** A heartbeat told a seeder only that the bans had changed, and the bans lie in the list of all seeders.

**Fix.** The heartbeat names the seeder's list, and the answer has the changes since then. The list that results is checked by its signature. A seeder turns to the CDN only if the server does not know its list, if it lacks over 16 KiB, or if no server answers.

**Test.** The scene `bans_by_heartbeat` in `tools/month/crowds.py`, and the tests in `crates/service/src/list_changes.rs`.

**Cost.** A server compresses each new list against the one before it. A seeder checks a signature over the whole list at each heartbeat at which it has changed, also when only seeders have come or gone.

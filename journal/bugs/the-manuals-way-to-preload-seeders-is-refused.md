# The manual's way to load seeders was refused for a release

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to `get` and the libraries.

**How it showed.** docs/capacity.md has each seeder run `get --linger`, and then `seed`. For a release, `get` exited with 3.

**Cause.** [A fix](get-calls-a-release-saved-in-an-old-game.md) had been widened from a game's folder to every output.

**Fix.** `get` takes an output that is new, empty or holds only objects. The lab's attackers so need no exception.

**Test.** `get_copies_a_releases_objects_for_a_seeder`.

**Cost.** See that fix.

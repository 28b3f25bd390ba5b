# One mod made a save pass for an old version's file

Found as B65. Severity S1. Mended.

**Found by.** A review of the project's own caveats.

**How it showed.** A player with no record had a modded pak, and a profile at a path that an early version had shipped. The profile was set aside.

**Cause.** Any difference from every known version made the game count as an unknown, older one.

**Fix.** The nearest known version decides whose a path is. Only a game that has no file in common with any counts as unknown. Otherwise the file stays, and is reported as `left`.

**Test.** `a_mod_does_not_make_a_save_pass_for_an_old_versions_file`. The reproduction's `release` was given `--force`, since its second build changes every file and drops one.

**Cost.** With no record, an old file in a form that no release remembers is more often left and reported than set aside.

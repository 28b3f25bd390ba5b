# The check before a release passed seeders that were empty or had a player's ticket

Found as O16. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** The dashboard counted a seeder whose ticket lacked `--seeder`, and one that held nothing passed `/health` with no warning.

**Cause.** A survey's answer gave the role that the peer runs as, and no warning looked at what it holds.

**Fix.** The answer gives the role that its neighbours take it for, and there is a warning `incomplete`.

**Test.** `the_check_before_a_release_shows_a_seeder_that_is_empty_or_has_a_players_ticket` in `crates/cli/tests/commands/operations.rs`.

**Cost.** None.

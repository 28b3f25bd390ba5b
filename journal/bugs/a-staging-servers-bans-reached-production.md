# A staging server's bans reached production

Found as new. Severity S1. Mended.

**Found by.** The independent test of the mends to the store and the service, before any release had the fault.

**How it showed.** A machine went from a staging game to the real one with the same `--state`, and every server then refused the accounts that staging had banned.

**Cause.** The server's copy of the rules named no game, and is merged into the records.

**Fix.** The copy's name has the game's id.

**Test.** The scene `another_games_state`, in `tools/month/service_faults.py`.

**Cost.** None.

# Finishing a half updated game ignored `--max-disk`

Found as new. Severity S3. Mended.

**Found by.** Reading the code that finishes a mix.

**How it showed.** A half updated game had lost its stage. An update to another release staged it all again, at ten times the player's limit.

**Cause.** The finishing was given no limit.

**Fix.** It has the run's limit. If that is too low, the run ends with 8, names the need, and keeps the download.

**Test.** `finishing_a_mix_keeps_to_the_players_limit`.

**Cost.** `finish_after` takes the limit as an argument.

# A peer that was cut off forgot its contacts if one reading of their note failed

Found as new. Severity S3. Mended.

**Found by.** Tracing the calls that `tools/each-call` never met.

**How it showed.** A peer with no neighbours read `resume.json` every five seconds, so the number of its calls went by chance, and the tool could not fail them all.

**Cause.** It read the note to write the same contacts back. A note that could not be read counted as empty.

**Fix.** The peer keeps in memory whom it last knew.

**Test.** With `--only resume`, the tool had 11 unmet calls in `quick-update` and 7 in `seeder-file`. With the fix it had none.

**Cost.** None.

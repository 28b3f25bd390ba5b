# An earlier program's journal of proofs was cut off

Found as new. Severity S2. Mended.

**Found by.** An independent check, by reading.

**How it showed.** A peer of `7b128498` syncs a flood of proofs as entries of one journal, and not as files. If it lost power and came back with today's program, the journal was emptied,
and the proofs whose files the cut had taken were lost.

**Cause.** An entry was a `Proof` in its wire form, which gained an object and a date in its middle. An entry that cannot be decoded counts as damage. The stored archives have only empty journals.

**Fix.** An entry has a form of its own, with the new fields last.

**Test.** `an_earlier_programs_flood_survives_too_and_a_games_keeps_its_object_and_date`.

**Cost.** None.

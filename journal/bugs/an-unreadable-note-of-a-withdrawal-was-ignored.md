# An unreadable note of a withdrawal was ignored

Found as new. Severity S1. Mended.

**Found by.** An independent review of the design.

**How it showed.** By reading. An origin with a new state folder said yes, while `PATCH.withdrawn` lay beside its files and could not be read.

**Cause.** Any error in reading the note counted as no note.

**Fix.** The notes are among the places that the peer keeps reading, so the rule for any unreadable statement holds: no yes meanwhile.

**Test.** `an_origin_says_no_yes_while_its_note_of_a_withdrawal_cannot_be_read`.

**Cost.** Two more small files are looked for in each key interval.

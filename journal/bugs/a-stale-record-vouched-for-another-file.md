# The record of a download vouched for whatever later took its name

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** A download was killed and its partial deleted. Another file was put at `OUTPUT.partial`, and the next `get` overwrote it with no copy.

**Cause.** The record named only the path.

**Fix.** It also holds the partial's time of creation, or its number where there is no such time. Any other partial is unknown, so what it holds is set aside.

**Test.** `the_record_of_a_download_does_not_vouch_for_what_has_taken_its_place` in `crates/runtime/src/patch/tests/intruders.rs`.

**Cost.** `file.json` changes. A partial that was copied or restored sets its unfinished generations aside. Windows gives a name's old time of creation to a
file that takes that name within 15 seconds.

**Independent check.** A killed download of a folder was resumed as it was, after it had been copied and edited, after other files had taken its place, and from an
older program's record. Each ended right, the first set nothing aside, and every planted file was kept.

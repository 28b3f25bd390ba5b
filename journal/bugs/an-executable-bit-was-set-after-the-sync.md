# `get` said `saved`, and a power cut then took an executable bit

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the clients and connectors.

**How it showed.** An output had the right bytes and no executable bits, as it has after a trip through a zip file. `get` set them and exited with 0.
After a power cut the program could not be run.

**Cause.** The bits were set as the folder was handed over, which is after its sync.

**Fix.** A file whose bit is set then is synced again, and a failure of that is an error.

**Test.** `a_bit_that_is_set_on_an_output_that_was_there_is_synced_before_it_is_called_saved`. It fails on the program from before the fix.

**Cost.** One sync for each such file.

**Independent check.** An independent tester found that the new sync opened the file for writing, so that `get` exited with 1 for a read-only program. It no longer
does: `a_program_that_is_read_only_gets_its_bit_too` was run without that, and failed.
An independent tester saw the bit survive a power cut. But the new sync opens the file for writing, so for an ordinary user a plain `get` of a sound
output whose programs are read-only exits with 1, once for each program, where it had exited with 0 (4 of 4).
What broke there has since been mended.
An independent tester reran the read-only programs as an ordinary user, and `get` ended with 0 (4 of 4).

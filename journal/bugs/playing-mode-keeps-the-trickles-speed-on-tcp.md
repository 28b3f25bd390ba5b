# Playing mode kept a trickle's speed on TCP

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to the transport.

**How it showed.** After the turn to TCP, such a player took 0.12 of 8 Mbit/s for minutes.

**Cause.** The firewall's speed had been measured as the line's.

**Fix.** Leaving a trickle starts the measuring anew.

**Test.** `playing_mode_measures_a_new_path_at_once`.

**Cost.** One more survey of the line.

# After a handover, `renew` refuses the latest channel

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** One promotion had been made with a clock that was ahead. After a later handover, `renew` called the channel an old copy, until it expired.

**Cause.** A new key counts serials afresh, but the notes of promotions were ranked by serial alone.

**Fix.** A note counts only if it names the key that has signed the channel.

**Test.** `the_old_keys_serial_does_not_stop_a_renewal`, which failed before.

# An added origin gets another key for each channel

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** One address was added to the live release and to a pre-load. Its server could have only one of the two keys, so `unlock` and `withdraw` waited for it in vain.

**Cause.** Each manifest has its own spare keys, and `amend` looked at no other.

**Fix.** `amend` refuses an address that the live release of another channel on that site has under another key, and says how to go on.

**Test.** `an_address_is_not_added_under_a_second_key_on_another_channel`.

**Cost.** The second release needs another port, or must be made again.

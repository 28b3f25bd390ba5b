# A new channel revives a retired renewal key

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The studio replaced a leaked renewal key, and later began a beta channel. The leaked key could renew that, and the daily job's could not.

**Cause.** A `renewal.key` beside the publisher's key went before the key of the game's other channels.

**Fix.** That file is used only if one of those channels uses it, or there is none. A change of the renewal key also names the channels that still have the old one.

**Test.** `a_new_channel_takes_no_renewal_key_that_has_been_replaced` and `a_change_of_keys_names_what_is_left_to_do`.

**Cost.** A channel that is to have a renewal key of its own needs `--renewal-key`.

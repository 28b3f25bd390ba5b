# Acknowledgements pass a low upload limit

Found as new. Severity S3. Mended.

**Found by.** An independent test of the transport.

**How it showed.** Under `--up-mbit 0.032`, a player that downloaded at 100 Mbit/s from four sources sent 0.062 to 0.079 Mbit/s. Limits of 0.1 and more held there.

**Cause.** Acknowledgements leave outside the budget, and their debt is forgiven beyond about a second. Each busy link is acknowledged at least every 50 ms, so capping the senders' rates is not enough.

**Fix.** While a configured limit is overdrawn by more than 80 ms, an acknowledgement of nothing but blocks waits for as long as the debt lasts, and so does the credit for more blocks. Pings, control messages and evidence are acknowledged as before, so no deadline waits for it.

**Test.** `acknowledgements_keep_to_the_least_upload_limit` was the expected failure. The script says mended.

**Cost.** Under such a limit a download is slower, since its senders wait for acknowledgements. Nothing changes without a limit.

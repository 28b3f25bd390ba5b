# Acknowledgements pass a low upload limit

Found as new. Severity S3. Open.

**Found by.** An independent test of the transport.

**How it showed.** Under `--up-mbit 0.032`, a player that downloaded at 100 Mbit/s from four sources sent 0.062 to 0.079 Mbit/s. Limits of 0.1 and more held there.

**Cause.** Acknowledgements leave outside the budget, and their debt is forgiven beyond about a second. Each busy link is acknowledged at least every 50 ms, so capping the senders' rates is not enough.

**What to try.** Under a low limit, acknowledge less often, or take blocks from fewer links at once.

**Still open.** A fast download's acknowledgements can exceed an `--up-mbit` of about 0.1 or less. The expected failure is `acknowledgements_keep_to_the_least_upload_limit`.

# `promote` publishes a private channel's password

Found as new. Severity S1. Mended.

**Found by.** An independent test of untried leads.

**How it showed.** A beta was promoted by its URL, which had a password. The public channel then held that password, while the command printed `***`.

**Cause.** A release's place was made from the source's URL, whole.

**Fix.** A URL with a login or a query gets into a channel only by `--url`, or if that channel lists it already. A base at such a URL is left out, with a warning.

**Test.** `the_secret_in_a_sources_url_stays_out_of_the_channel`.

**Cost.** Such a promotion needs `--url`.

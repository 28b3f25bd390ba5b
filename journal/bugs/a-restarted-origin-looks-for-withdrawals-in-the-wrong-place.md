# A restarted origin looks for withdrawals in the wrong place

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** The channel's URL redirected to another folder. After a restart, the origin never found a withdrawal that lay there.

**Cause.** Releases started from the kept channel, which did not say where its URL had led.

**Fix.** The store notes where the URL of each channel and manifest led. If a live manifest moves while its peer runs, the origin reads the new place too, each key interval.

**Test.** `a_restarted_origin_looks_for_withdrawals_where_the_channels_url_leads`.

**Cost.** None.

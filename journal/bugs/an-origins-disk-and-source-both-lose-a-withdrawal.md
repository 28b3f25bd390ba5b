# An origin's disk and its source both lose a withdrawal

Found as K4. Severity S1. Mended.

**Found by.** The model of [the ledger](../the-ledger.md), as what remained of [an earlier bug](a-lone-origin-with-an-empty-disk-says-yes.md). It was filed as impossible to mend. The independent test of the known and suspected bugs showed that two of its cases were not.

**How it showed.** An origin gave its receipt for a withdrawal, and was then started on a new disk behind a cache that hid its hits. It confirmed the release. A plain patch's origin did so on a new disk with no cache at all, for `get --confirmed`.

**Cause.** An origin took any answer of the web for its source's own, unless a cache admitted to it. A plain patch's origin was always sure.

**Fix.** Only a file, the store or its direct URL makes an origin sure. Any other waits to be attested. [The design](../stops-that-hold.md) has the options. What is left is among [the limits](../../README.md#limits): a store and an origin's disk that are both restored.

**Test.** `a_lone_follower_with_a_new_disk_and_a_stale_channel_says_no_yes`, `a_plain_patchs_origin_on_a_new_machine_confirms_nothing_until_it_is_vouched_for`, and the model's `breaks_if_a_cache_makes_an_origin_sure`.

**Cost.** An origin that can read the ledger only through a CDN needs a person after each boot. So does a plain patch's, if anyone uses `get --confirmed`.

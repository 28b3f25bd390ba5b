# A housemate's link has an upload limit of its own

Found as new. Severity S3. Open.

**Found by.** An independent review of the documents, which found two pages in disagreement.

**How it showed.** A peer sent at its full limit to an origin, and at the same time at its full limit to a player behind its own router.

**Cause.** The internet and the home's own network each have a pacer (`crates/net/src/lines.rs`), and each pacer is given the whole limit.

**What to try.** Have both draw on one allowance for the user's limit, as they already do for `--down-mbit`.

**Still open.** `--up-mbit` applies separately to links behind the same router, so a player with a housemate can send twice the limit in all. What it sends to the internet keeps to the limit. The expected failure is `the_limit_covers_a_housemates_link_and_the_internet_together`.

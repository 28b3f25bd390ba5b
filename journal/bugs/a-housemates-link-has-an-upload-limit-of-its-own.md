# A housemate's link has an upload limit of its own

Found as new. Severity S3. Mended.

**Found by.** An independent review of the documents, which found two pages in disagreement.

**How it showed.** A peer sent at its full limit to an origin, and at the same time at its full limit to a player behind its own router.

**Cause.** The internet and the home's own network each have a pacer (`crates/net/src/lines.rs`), and each pacer is given the whole limit.

**Fix.** Both also draw on one allowance (`crates/net/src/allowance.rs`), which holds back their blocks while both are in use. The line that has had less goes first.

**Test.** `the_limit_covers_a_housemates_link_and_the_internet_together` was the expected failure. It now also requires that neither line shuts the other out.

**Cost.** With a limit, what goes to a housemate is taken from what goes to the internet.

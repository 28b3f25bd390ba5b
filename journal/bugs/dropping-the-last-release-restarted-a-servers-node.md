# `promote --earlier 0` could restart a server's node

Found as new. Severity S3. Mended.

**Found by.** [A test](../an-independent-check.md), in one run of five. It had then been narrowed.

**How it showed.** A server lost all its links at a hotfix, and an origin drew new keys.

**Cause.** A node ends with its last release. The server stopped the dropped release and started the new one in the same tick, and the two raced.

**Fix.** While no listed release has started, a dropped one runs on, for up to 5 s. A successor that takes longer to copy still gets a new node.

**Test.** `a_seeder_fetches_a_hotfix_over_its_links_and_lets_go_of_the_release_that_it_began_with`, which again promotes and drops in one step.

**Cost.** A dropped release's blocks are served for up to 5 s longer. A withdrawal still acts at once.

# Two linked seeders did not link for a new release

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core.

**How it showed.** A seeder started a new release after the origins had died. It never heard of that release's culprit from the seeder beside it, and served the culprit.

**Cause.** Each release of a following server has its own state folder, and so its own contacts. A new one knew only the origins.

**Fix.** A seeder gives each release that starts the first 16 seeders that each of its other releases knows (`crates/cli/src/follow/seeders.rs`). It reads them before it deletes a release, too.

**Test.** `seeders_link_for_a_new_release_though_the_origin_is_down`.

**Cost.** A seeder that follows only another channel may be called in vain.

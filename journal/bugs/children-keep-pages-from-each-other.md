# Hostile children could keep tag pages from a seeder's other children

Found as K6. Severity S2. Mended.

**Found by.** The independent review of what the documents admitted.

**How it showed.** Beside sixteen attackers, an honest child waited 11.7 intervals for its pages.

**Cause.** A child could ask for seven keys of each chain, but the cache held six in all. The misses spent what the origins allow the seeder.

**Fix.** A source fetches pages for a child only within one key of the next, and its cache holds six keys for each origin.

**Test.** `hostile_children_cannot_keep_pages_from_a_seeders_other_children` in `crates/protocol/tests/rules/forwarded_pages.rs`.

**Cost.** A source's cache of pages can grow once for each origin. A child that is two keys behind its parent gets only what is cached.

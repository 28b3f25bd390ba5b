# A cache's yes outranked its server's 404

Found as new. Severity S1. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A studio withdrew a release and deleted it from the bucket. A player that reached only the cache installed it, though its request past the cache had brought a 404.

**Cause.** When the second request was refused, the first answer stood as if it were fresh.

**Fix.** One rule, in `crates/mirror/src/caches.rs`: a copy is fresh only if a request that no cache can have seen has brought it. Otherwise it is read, but confirms nothing. A signed link that a fresh redirect has just given may refuse the query, and then counts if it says `no-cache`.

**Test.** `a_copy_that_its_server_no_longer_gives_is_old` in `crates/mirror/tests/caches.rs`. `a_link_that_was_just_signed_is_fresh_if_its_server_forbids_caching` is beside it. The script that showed it now releases with `--web-confirms`, without which the web confirms nothing. It also accepts that `withdraw` ends with 7 while a mirror still confirms the release.

**Cost.** A server that refuses every query confirms no release, since its answers are the very ones of this case.

# A cached redirect hid a new release

Found as new. Severity S1. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** `latest.manifest` was a redirect that varnish kept. After it had been pointed at release 2, `update` ended with 0 on release 1.

**Cause.** Only the headers of the last answer were judged.

**Fix.** One rule, in `crates/mirror/src/caches.rs`: a copy is fresh only if a request that no cache can have seen has brought it. It holds for every answer on the way. A file's tag is sent only to the path that gave it, since two files may have one tag.

**Test.** `a_redirect_that_a_cache_has_kept_is_gone_past_or_makes_the_file_old` in `crates/mirror/tests/caches.rs`. `one_files_tag_does_not_stand_for_another_file` is beside it.

**Cost.** Each redirect is asked for twice.

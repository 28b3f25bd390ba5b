# A proxy that appended the caller's port hid every caller

Found as new. Severity S3. Mended.

**Found by.** The independent test against public reports from the field.

**How it showed.** Players shared one rate limit, and a seeder was listed at the proxy's address.

**Cause.** Only a bare address was read in `X-Forwarded-For`.

**Fix.** A port and brackets are read too.

**Test.** `a_proxy_may_name_the_caller_with_its_port` in `crates/service/src/http/mod.rs`.

**Cost.** None.

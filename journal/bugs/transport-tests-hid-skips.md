# The transport's tests hid their skips, and one failed on starved cores

Found as C8. Severity S3. Mended.

**How it showed.** Without root, the tests behind NATs passed without a word. `troubled_handshakes_harm_neither_end` failed once in 41 runs, because none of its 200 callers linked.

**Cause.** The harness hides what `eprintln!` says in a test that passes. The callers share one thread, and a dial gives up after 3 s, so we infer that the crowd used up all their time.

**Fix.** A skip is written straight to standard error. The crowd is unchanged and must still cause no panic. If none of it has linked, callers then go one at a time over the same bad path, and one must link.

**Test.** `troubled_handshakes_harm_neither_end` in `crates/net/tests/links/lossy.rs`.

**Cost.** None.

# A Rust launcher misses a withdrawal behind a redirect

Found as new. Severity S1. Mended.

**Found by.** An independent test of launchers.

**How it showed.** A manifest's URL redirected to the patch's folder, where a withdrawal appeared in mid-download. With no origin in reach, the example launcher saved the patch and exited with 0.

**Cause.** `load_manifest` dropped the place to which the redirect had led.

**Fix.** The manifest remembers that place, and `Options::new` takes it over.

**Test.** `a_rust_launcher_finds_a_later_withdrawal_behind_a_redirect`.

**Cost.** None.

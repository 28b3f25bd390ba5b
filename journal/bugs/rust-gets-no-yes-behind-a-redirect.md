# A Rust launcher gets no yes behind a redirect

Found as new. Severity S2. Mended.

**Found by.** An independent test of launchers.

**How it showed.** A release's current statement lay beside the target of a redirect, and no origin was in reach. The command installed it, but the example launcher waited for ever.

**Cause.** `load_manifest` dropped the place to which the redirect had led.

**Fix.** The manifest remembers that place, and `Options::new` takes it over.

**Test.** `a_rust_launcher_installs_from_behind_a_redirect`. The script that showed the bug now makes its release with `--web-confirms`, without which no file says yes.

**Cost.** None.

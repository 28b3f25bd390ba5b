# `unlock` takes an origin's silence for no withdrawal

Found as B78. Severity S1. Mended.

**Found by.** An independent review of the manual's caveats.

**How it showed.** A sealed release was withdrawn on one machine. With the origin down, `unlock` on another exited with 7, but had written the key into `public/`.

**Cause.** It asked the origins, and went on whether or not they answered.

**Fix.** It writes nothing until every origin has answered, by the code that `amend` uses. `--origins-down` is for a studio that knows better.

**Test.** `no_file_gets_the_key_while_an_origin_is_silent`.

**Cost.** With an origin down at the launch, the unlock takes a second run, with that option.

# `amend` did not know a release's mirrors

Found as O13. Severity S3. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** A mirror that was added by the URL of `public/` answered every player with 404, and `--remove-mirror` refused the URL that
`release` had been given.

**Cause.** `release` and `update` add the name of the payloads' file to such a URL, and `amend` did not.

**Fix.** All three now do.

**Test.** `a_releases_mirror_is_named_by_its_public_folder` in `crates/cli/tests/commands/amendments.rs`.

**Cost.** None.

**Independent check.** The script that first showed it passes, and in [the operator's drill](also-listened-on-a-withdrawn-releases-port.md)
a player finishes from an added mirror alone.

# A seeder's key lay in the public folder if the manifest did not

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** `seed MANIFEST public/release.payloads`, with the manifest elsewhere as on a mirror, wrote `identity.key` under `public`.

**Cause.** A public folder was known only by the manifest in it.

**Fix.** Any folder with a `release.payloads` counts. A seeder that has its state there already keeps it, since its ticket names that key.

**Test.** `it_does_so_though_the_manifest_lies_elsewhere` in `crates/cli/tests/commands/secrets.rs`.

**Cost.** Such a seeder needs `--state` if it may not write beside that folder.

**Independent check.** The first tester's script passes, as run by a second tester.

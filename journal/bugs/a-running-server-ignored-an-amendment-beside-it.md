# A running server read the amendment beside its manifest, and threw it away

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** The only origin died, and the operator moved it and put the file beside every manifest. A running seeder dialled the dead address for ever, so the new origin,
which had no copy, never got the patch.

**Cause.** [The look once a key interval](a-running-origin-never-looked-beside-its-manifest.md) ended only at a withdrawal.

**Fix.** An amendment that is the same at two looks in a row is taken like one from a neighbour, and the looking goes on.

**Test.** `a_running_server_takes_an_amendment_that_is_put_beside_its_manifest_and_goes_on_looking` in `crates/cli/tests/commands/amendments.rs`. It was run without the fix, and failed.

**Cost.** An origin that reads the very file that `amend` writes may take it before the command calls, if that takes over a key interval. The command then cannot say
that it has replaced another. Three tests whose server must miss an amendment now give it its own copy of the manifest.

**Independent check.** The first scripts pass. A running origin and seeder outlived 33 files that were put beside their manifests in random order
(old, cut and zeroed amendments, and another patch's withdrawal), and then took a withdrawal.

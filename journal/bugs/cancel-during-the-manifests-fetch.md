# A cancel while the manifest was still being fetched deleted nothing

Found as new. Severity S3. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, `cancel` came before a slow server had given the manifest. What earlier runs had downloaded and staged stayed.

**Cause.** Only a running update or peer deleted anything, and none had started.

**Fix.** `update` needs no manifest for that. It takes the install's lock, and deletes the download and the stage unless the game is half updated.

**Test.** `a_cancel_while_the_manifest_is_being_fetched_deletes_what_earlier_runs_left` in `crates/cli/tests/commands/updates.rs`.

**Cost.** None.

**Independent check.** With a server that never answers, `cancel` made `update` delete the download and the stage, and nothing behind links in their places;
`stop` kept both. `get` deleted its own partial file and kept a stranger's, but also kept a folder's download, which promise L5 does not allow for.

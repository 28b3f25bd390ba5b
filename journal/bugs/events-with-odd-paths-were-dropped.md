# An event was dropped if its path was not Unicode

Found as new. Severity S3. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** In a folder whose name was not UTF-8, `update` set a mod aside, and `--json` had no `set_aside`. `expelled` would be lost likewise.

**Cause.** JSON cannot hold such a path, and a line that could not be made was left out.

**Fix.** The bytes that are not Unicode are written as U+FFFD.

**Test.** `what_is_set_aside_is_reported_though_its_path_is_not_unicode` in `crates/cli/tests/commands/streams.rs`.

**Cost.** A launcher that chose such a folder must put its name back into the path.

**Independent check.** An independent tester ran the first case again, and `set_aside` came. `expelled` was not tried.

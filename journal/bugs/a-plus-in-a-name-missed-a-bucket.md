# A file with a plus in its name never came from a bucket

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** `libstdc++.so.6` was asked for as it is, and a server that imitates Amazon S3 read spaces. It was not tried on S3 itself.

**Cause.** The URL library leaves a plus in a path alone.

**Fix.** It is sent as `%2B`, in the file's own path only.

**Test.** `a_plus_in_a_file_name_is_escaped` in `crates/cli/tests/commands/mirrors.rs`, which fails without the fix.

**Cost.** None.

**Independent check.** An independent tester tried a plus in folder names, file names, the mirror's own path and its query, and beside `%2B` and a
space. Only the file's own path was escaped, and each download was right.

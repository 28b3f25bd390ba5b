# A folder's download failed under a low limit on open files

Found as new. Severity S3. Mended.

**Found by.** An independent tester.

**How it showed.** Under `ulimit -n 64`, `get` of a folder ended with "too many open files".

**Cause.** It kept 64 of the folder's files open, however low the limit was.

**Fix.** It keeps at most an eighth of the limit.

**Test.** `a_folder_of_many_files_is_downloaded_with_few_descriptors` in `crates/cli/tests/commands/folders.rs`. It was run without the fix, and failed.

**Cost.** Under a limit below 512, files are opened more often.

**Independent check.** An independent tester ran `get` and `update` of 150 files under limits of 20, 28, 40 and 64 open files. Two limits of the four
succeeded, and the others gave an error event and no crash.

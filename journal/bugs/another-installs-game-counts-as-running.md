# Another install's game counted as running

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** An update of `game` ended with 6 while a file of `Game` was open.

**Cause.** Paths that folded alike were taken for one, even if their folders differed.

**Fix.** They are two if a folder on the way lists both spellings, or if one spelling leads to two folders, as in a container.

**Test.** `a_file_in_a_folder_whose_name_only_folds_alike_is_another`.

**Cost.** None.

# The next release gives an added origin another key

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `amend` added an origin. The next release named it, with a beta in `--keys`, and that origin could not serve it.

**Cause.** `amend` writes the key beside the publisher's, and `release` looks only in `--keys`.

**Fix.** `release` works that key out from the publisher's, as `amend` did. It finds the amendment in the folder of `--keys`, in the folders beside that, or in the copies that they note.

**Test.** `an_origin_that_was_added_keeps_its_key_after_a_beta` and `and_though_the_publishers_key_lay_apart`.

**Cost.** With a second origin or a new address, `release` reads the manifest in each folder beside `--keys`.

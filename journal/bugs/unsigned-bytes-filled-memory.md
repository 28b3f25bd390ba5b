# An unsigned manifest or statement made a pinned player take 1.6 GB

Found as O8. Severity S2. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** A web server sent 64 million empty strings as the list of mirrors.

**Cause.** They were decoded, at 24 bytes each, before the signature was checked.

**Fix.** A manifest's body is decoded from its first 48 KiB only, and a statement's file may have only the 32 KiB that the format allows.

**Test.** `a_body_longer_than_any_true_one_is_not_decoded` and `a_file_that_no_statement_could_fill_is_not_decoded` in `crates/trust`.

**Cost.** None.

**Independent check.** The script that first showed it passes. Nothing else was run.

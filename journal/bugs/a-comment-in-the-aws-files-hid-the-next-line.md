# A comment in the AWS files hid the next line

Found as new. Severity S1. Mended.

**Found by.** The independent test of buckets, logins and certificates.

**How it showed.** An indented comment above a title made the default profile sign with the next profile's keys. Above the session token, it dropped that.

**Cause.** The INI library took any indented line to continue the one before.

**Fix.** The files are read line by line, by the AWS tools' rules. Amazon's own parser for Rust comes only with its SDK's runtime, so ours has 30 lines.

**Test.** `comments_blank_lines_and_indents_change_nothing`, in `crates/store/src/credentials/aws_file.rs`, beside a seeded fuzz of the parser.

**Cost.** None.

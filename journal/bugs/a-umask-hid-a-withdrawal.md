# A umask hid a withdrawal from the web server

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** Under umask 027 the statement had mode 640. The web server answered 403, and with the origin down a player installed the withdrawn release.

**Cause.** The file followed the umask. And a 403 has to count as "there is none", since storage buckets say that for a missing file.

**Fix.** `amend` and `withdraw` write it with mode 644.

**Test.** `a_web_server_can_read_a_statement_whatever_the_umask` in `crates/cli/tests/commands/uploads.rs`.

**Cost.** Other users of the publisher's machine can read it, as every player can.

**Independent check.** The first tester's script passes, as run by a second tester.

# `push` ships the service's tokens to players

Found as new. Severity S1. Mended.

**Found by.** The independent test of a studio's month by the manual, on real processes.

**How it showed.** A job copied `keys/` into the build, and left out the files that the refusal named. Players got both tokens, and the service accepted them.

**Cause.** Tokens were bare digits, and the search went by a key's prefix.

**Fix.** New tokens have that prefix. Earlier ones are found by their files' names, and anywhere in the build if they lie beside the key that pushes.

**Test.** `no_token_of_the_service_is_pushed_under_any_name`.

**Cost.** Up to four more searches of bytes that are read anyway. A job that lacks the tokens cannot find an earlier one under another name.

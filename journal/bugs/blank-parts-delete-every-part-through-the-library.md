# Blank `parts` deleted every part, through the library

Found as new. Severity S1. Mended.

**Found by.** An independent test of the clients and libraries.

**How it showed.** A launcher passed a blank line as `parts`. The C library deleted all of the game's parts and ended with `OK`, where the command ends with 2.

**Cause.** Only the command's parser refused blank text.

**Fix.** `Parts` refuses it when it is parsed, and the command, C and Node all parse it so. `Parts::from` makes it a name that no part has, which an update refuses.

**Test.** `blank_parts_are_refused_as_the_command_refuses_them` in `crates/cli/tests/commands/embedding/node.rs`. `only_a_comma_chooses_no_part` is in `crates/update/src/parts.rs`.

**Cost.** None.

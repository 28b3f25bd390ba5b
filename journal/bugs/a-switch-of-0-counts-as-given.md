# A switch that a variable turned off counted as given

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operators' tools.

**How it showed.** `PATCHSWARM_ALL_RELEASES=0` made `ticket` end with 2, and `PATCHSWARM_SEEDER=0` met the demand for `--seeder`. A `PATCHSWARM_DEADLINE` blocked `amend --add-mirror`.

**Cause.** The parser counts any variable that is set as an option that is given.

**Fix.** A variable is left unbound if it turns a switch off, or if the command line excludes its option.

**Test.** `a_switch_that_a_variable_turns_off_is_not_given` and `a_variable_yields_to_an_option_that_excludes_it` in `crates/cli/tests/commands/variables.rs`.

**Cost.** None.

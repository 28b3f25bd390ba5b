# Secret keys could end up in what is published

Found as O9. Severity S1. Mended.

**Found by.** The independent review of the operator's commands.

**How it showed.** `release game --keys game/keys` gave every player `publisher.key`. A seeder that was given `.` or the payloads' file made its state folder
inside `public`.

**Cause.** Only `--out` was checked, and the state folder was named after the path as it was typed.

**Fix.** A patch with a file that begins like a secret key is refused. The default state folder lies beside the folder that is served.

**Test.** `a_build_that_holds_a_secret_key_is_not_published` and `a_seeder_keeps_its_key_out_of_the_public_folder` in `crates/cli/tests/commands/secrets.rs`.

**Cost.** Each file is opened once more. A seeder that was started in one of those two ways gets a new identity, unless its old state folder is moved.

**Independent check.** The change was read, and its tests of the commands fail on the unmended program. Nothing more was found.

# The systemd units did not suit releases

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** With a release's payloads as `patch.bin`, a server exited with 1. And an origin with `--also` took port 7481 for its second dashboard, so the seeder's unit exited with 7.

**Cause.** A release's path was taken for a folder unless it had the payloads' own name. The seeder's port was the origin's plus one.

**Fix.** A path that is a file is taken for the payloads. The seeder's unit uses port 7471.

**Test.** `the_units_commands_serve_the_channel_that_their_environment_names`, and `the_seeders_unit_leaves_an_origin_the_ports_for_its_dashboards` in `crates/cli/tests/commands/several_releases.rs`.

**Cost.** Whoever installs the new unit must scrape the new port.

**Independent check.** The first tester's script passes for the payloads' name, as run by a second tester. The port was not tried.

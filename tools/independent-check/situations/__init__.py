"""Set situations for the promises of promises.toml that a random history does not reach."""

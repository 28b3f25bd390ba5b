# An added origin's key comes back with the same build

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The key of an origin that `amend` had added leaked. The studio released the same build again without that origin, and the key was still a spare origin of it.

**Cause.** Spare keys were derived from the build and the keys, and not from the manifest's salt.

**Fix.** The salt goes in too. For a stored manifest, `amend` still finds the key that was derived without it.

**Test.** `an_added_origin_has_no_part_in_the_same_build_released_again_without_it`.

**Cost.** Earlier programs cannot add an origin to a new manifest. Its format is unchanged.

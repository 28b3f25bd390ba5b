# A withdrawn beta kept servers from serving after a revocation

Found as new. Severity S2. Mended.

**Found by.** The independent test of the operator's tools.

**How it showed.** A channel still named a withdrawn release when another origin's key was revoked. The other origins and the seeders then served no later release, and `/health` was 200.

**Cause.** Releases share a port only if they list the same origins, and the withdrawn one never gave it up.

**Fix.** A withdrawn release that lists a revoked origin is left out, and reported, once any release that stands is listed.

**Test.** The scene `a_withdrawn_beta` in `tools/month/service_faults.py`.

**Cost.** Its players hear of the withdrawal from the ledger, and no longer from a peer of that release.

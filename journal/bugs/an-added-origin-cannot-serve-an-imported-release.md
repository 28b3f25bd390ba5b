# An added origin cannot serve an imported release

Found as new. Severity S2. Mended.

**Found by.** The independent test of the upgrade from 7b128498.

**How it showed.** `amend --add-origin` succeeded for a pushed beta. When the first origin went down, the imported live release had none.

**Cause.** A release from before ledgers has spare keys of its own, and `amend` passed over releases that lack the key.

**Fix.** In a store, `amend` refuses and names the release, unless it is given `--force`. Signing that release again would make the origin serve it, but would change its id, and was not built.

**Test.** `init_imports_a_site_of_the_last_release`.

**Cost.** The studio must push to that channel first, or go without the new origin there.

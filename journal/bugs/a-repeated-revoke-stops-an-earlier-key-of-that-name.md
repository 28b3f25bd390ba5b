# A repeated `revoke` stops an earlier key of that name

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools.

**How it showed.** After a handover, `ci` was granted anew and then revoked. Run again, the command also revoked the earlier `ci`, and withdrew its live release.

**Cause.** Once no present grant had the name, it stood for all the ended ones.

**Fix.** It stands for those that are revoked already, if any are. The command names the earlier key, which can be revoked by its id.

**Test.** `a_revocation_that_is_run_again_spares_an_earlier_key_of_that_name`.

**Cost.** None.

# A game that began on its beta showed the beta as its launch

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** `launch` showed the beta at one server and the live release at another, and live players were billed to the beta.

**Cause.** The first channel was whichever a server had met first.

**Fix.** `live` has the first place, whenever it is made.

**Test.** The scene `figures` in `tools/month/service_faults.py`.

**Cost.** None.

# A scene walked into a folder that the launcher was deleting

Found as K63. Severity S3. Mended.

**Found by.** CI, in the `node` scene of `tools/month/launchers.py`.

**How it showed.** The scene failed once with `FileNotFoundError` for `.patchswarm/download/objects/07`, on a commit that had passed the same run before.

**Cause.** The scene, and not the product. With sharing off, a launcher deletes its download after it has reported the game ready, as it should. `files_in` walked the whole folder and only then left out `.patchswarm`, and Python 3.11's `rglob` fails if a folder goes between being listed and being entered.

**Fix.** It never enters `.patchswarm`, and still fails if any file of the game changes under it. The independent check had the same walk. The month's search of a running server's objects did too, and now uses `os.walk`.

**Test.** `tools/month/test_players.py` deletes that folder just before it is entered. It fails with the same error without the fix.

**Cost.** None.

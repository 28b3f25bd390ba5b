# A rename may not have worked on a Windows share

Found as new. Severity S2. Mended.

**Found by.** The independent test of Windows, by reading.

**How it showed.** It was never seen, since Wine accepts the call. Microsoft's MS-FSCC, under FileRenameInformation, has a rename over a network fail with `STATUS_INVALID_PARAMETER` unless `RootDirectory` is zero.

**Cause.** Our rename always passed the folder's handle there, so that no link on the way is followed.

**Fix.** After that error it passes no handle, and the folder's whole path. A folder store's swap uses the standard library's rename, which never passes one.

**Test.** None can run here, since only real Windows gives that error. A scratch build that took the second way for every rename ran `init` and an update under Wine.

**Cost.** None on a local disk.

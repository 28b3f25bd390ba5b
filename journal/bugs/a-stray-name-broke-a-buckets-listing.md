# One stray name broke a bucket's listing

Found as new. Severity S3. Mended.

**Found by.** The independent test of buckets, logins and certificates.

**How it showed.** A file with `//` in its name made `init`, `repair` and `prune` say that the store was not answering.

**Cause.** The S3 library refuses a whole listing for one name that is no path to it.

**Fix.** Such entries are taken out before it reads the listing. None can be ours.

**Test.** `only_stray_names_leave_a_listing`, in `crates/store/src/bucket/http.rs`. MinIO refuses to store such a name.

**Cost.** None.

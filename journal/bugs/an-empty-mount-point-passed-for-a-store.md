# An empty mount point passed for an empty store

Found as new. Severity S1. Mended.

**Found by.** The review of the design, and the independent test of `serve`.

**How it showed.** With its share unmounted, a store said that every file was absent, and took writes on the local disk.

**Cause.** The only check was that the root is a folder.

**Fix.** Only `init` writes `patchswarm.marker`. Every write, and every look that finds nothing, needs that file, or the lock, ledger or rules by which a store of 8d381e4a is known. A look that finds nothing is then made again, in case the share has just come back. A bucket has no mount, and needs no marker. The product had about 40 calls of `Path::exists`, `is_dir` and `is_file`, which clippy now forbids there. Each now fails, or says which side it takes when it cannot tell. Reads whose errors are dropped with `.ok()` have not been searched.

**Test.** `an_empty_mount_point_is_no_store_until_its_share_is_there`, in `crates/store/tests/folder.rs`.

**Cost.** One more `stat` for a write, and two more calls for a file that is absent.

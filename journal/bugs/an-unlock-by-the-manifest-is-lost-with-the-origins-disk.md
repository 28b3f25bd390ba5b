# An unlock by the manifest is lost with the origin's disk

Found as B109. Severity S2. Mended.

**Found by.** An independent review of the manual's caveats.

**How it showed.** `unlock` was given the manifest in `--out`, and exited with 0. The only origin was then replaced, and players waited for ever.

**Cause.** The web folder's copy had no key, and nothing led from `--out` to that copy.

**Fix.** `promote --copy` notes the way to its copy in `copies.txt`, in `--out`. `unlock`, `withdraw` and `amend` read and write those copies too. The way is relative, so that a copy of the studio's whole tree touches only its own web folder.

**Test.** `the_channels_copy_gets_the_key_though_the_original_was_named`.

**Cost.** A copy that an earlier version made, or that has been moved, is still reached only by its channel. The commands name each file that they write, and say so.

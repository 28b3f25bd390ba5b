# The fuzz targets did not build

Found as new. Severity S3. Mended.

**Found by.** A developer, who ran `fuzz/run`.

**How it showed.** It ended with an error of the compiler.

**Cause.** A channel's grant had gained a field, and the targets are outside the workspace.

**Fix.** The field is given. All twelve targets then ran for two minutes each, and found nothing. On that busy machine `state` tried only 82 inputs.

**Test.** `fuzz/run`.

**Cost.** None.

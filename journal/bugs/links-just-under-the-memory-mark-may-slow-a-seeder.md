# Links that hold just under the memory mark may slow a seeder

Found as B84. Severity S3. Open.

**Found by.** An independent review of the known bugs.

**How it showed.** By reasoning, from [the design](../a-seeders-lock.md). Nobody has tried it, so it has no test.

**Cause.** A seeder mixes nothing beyond four fifths of its budget for frames, but closes the links that hold the most only after a pause of two seconds. Links that hold a little less never cause that pause.

**Still open.** Attackers with about 2,000 links to one seeder may be able to slow it without being closed. That has not been tried.

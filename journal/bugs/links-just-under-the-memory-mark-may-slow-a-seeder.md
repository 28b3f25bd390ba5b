# Links that hold just under the memory mark may slow a seeder

Found as B84. Severity S3. Mended.

**Found by.** An independent review of the known bugs.

**How it showed.** By reasoning, from [the design](../a-seeders-lock.md), and then in a test of the pacer with 800 links that take nothing. It was worse than supposed: blocks stopped altogether, and no link was closed.

**Cause.** A pause counted only while there was no byte of room. But a seeder mixes only whole blocks, so it nearly always leaves some. And any moment with room began the count anew.

**Fix.** A second counts as paused if the room fell under a 64th at any moment of it. After three such, the links are closed that hold more than they have moved in the last two seconds, the worst first.

**Test.** `hoarders_that_leave_room_for_a_block_or_less_are_closed_too`, which was seen to fail without the fix. No real seeder has been attacked in this way.

**Cost.** A seeder that honest but slow takers keep at the mark now closes the slowest of them.

# A list of seeders is misread as it was saved

Found as new. Severity S1. Mended.

**Found by.** An independent test of a studio's work.

**How it showed.** Joined files with byte order marks gave two regions of one name. Names in a Windows code page became one region. With CR for line ends, a comment on top hid every seeder. Each list was signed, with exit 0.

**Cause.** Lines ended only at LF, bytes that were not UTF-8 were replaced, and an empty list was taken.

**Fix.** A line also ends at CR, and may begin with a byte order mark. A region's name that cannot be decoded is refused, and so is a file with no seeder.

**Test.** `a_list_gives_the_same_regions_however_it_was_saved_or_is_refused`.

**Cost.** None.

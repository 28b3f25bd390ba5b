# An older C launcher's limits were dropped unseen

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to `get` and the libraries.

**How it showed.** A launcher built with fea3be8c's header gave 1 as its upload limit. Neither limit took effect, and it could not tell. A low rate in the options failed the start.

**Cause.** The C library had begun to refuse the rates that its header had promised to count as 32,000.

**Fix.** C and Node take the nearest bound again, and their calls return nothing. The range is still the runtime's alone. [Each interface](the-library-clamps-rates-that-the-command-refuses.md) clamps or refuses as its documents of fea3be8c said.

**Test.** `a_rate_out_of_range_counts_as_the_nearest_bound`, and `rates_out_of_range_are_taken_as_in_c` for Node.

**Cost.** A C launcher that mistakes the unit gets no error.

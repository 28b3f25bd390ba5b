# A proof was asked of everyone but the neighbour that had told of it

Found as B91. Severity S2. Mended.

**Found by.** A developer, in stress launch 92000028.

**How it showed.** A player asked attackers and wiped seeders for a proof, while the neighbour that had brought the word held it, and then left.

**Cause.** It drew by lot among the neighbours that claimed a shorter route, and anyone can claim one.

**Fix.** Of those, it first asks the one that brought the word.

**Test.** `of_the_nearer_neighbours_the_one_that_brought_the_word_is_asked_first` in `crates/protocol/tests/rules/collected_proofs.rs`.

**Cost.** None.

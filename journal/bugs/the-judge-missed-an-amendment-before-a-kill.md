# The judge of histories missed an amendment that a player had kept just before a kill

Found as new. Severity S3. Mended.

**Found by.** An independent check of the promises, in the history of seed 8100010.

**How it showed.** A player kept the amendment and was killed 0.02 s after its first link. Its next run linked to the added origin at once, but the judge said that it had not been told in 18 s (W1).

**Cause.** The judge knew only `amended` events. The killed run had not yet written its own, and a run that starts with the statement says nothing.

**Fix.** At each start the recorder notes the statements in the state folder. A run also counts as told if it was killed, began without the amendment, and the next began with its very bytes. A run that ends in any other way must still say so.

**Test.** None in CI. `history --tamper` has a new alteration, which removes the players' `amended` events and must be caught. The first history was not kept, so we recorded a shorter one, of kills, wipes, rollbacks and power cuts, in which every promise held.
With the `amended` events of its 22 killed runs removed, the old judge blamed 12 later runs and the new one none. With every player's removed, the new one still found 21 breaches.

**Cost.** None.

# In Node, a `publisher` that was inherited or a getter was silently no pin

Found as new. Severity S1. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** In an independent check, options that were an object of a class with a `publisher` getter saved another publisher's patch, with no
error.

**Cause.** The binding tested `options.publisher`, but passed on only the object's own enumerable properties.

**Fix.** Each option is read once, by name, and the test is of what is passed on.

**Test.** `the_node_launcher_works_from_the_archive` in `crates/cli/tests/commands/embedding.rs`.

**Cost.** None.

**Independent check.** Another publisher's key was given as a getter, an inherited property, a hidden one, a getter that changes its answer, and through a
proxy. All five were refused with code 3.

"""Set situations for the rows of docs/promise-list.md that a random history does not reach."""

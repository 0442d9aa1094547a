# A forked child closes its parent's database

- **Found by:** reading the code for the static case.
- **Showed:** Not on a real program. A child that calls `exit` would run a checkpoint beside its parent.
- **Cause:** Nothing told the child from the parent.
- **Fix:** In a child the destructor does nothing, and calls throw kInvalid.
- **Test:** `Lifetime.AForkedChildNeitherUsesNorClosesItsParentsDatabase`.

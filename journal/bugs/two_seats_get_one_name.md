# Two seats get one name

- **Found by:** restarting a member under another's name.
- **Showed:** Both were listed under it, and `group remove` took out the wrong one.
- **Cause:** Names were checked only when a seat was added.
- **Fix:** Such a member keeps its old name until the other is free, and says so. Refusing it would stop a pair for a typing error.
- **Test:** `Seats.AMemberThatIsGivenAnothersNameKeepsItsOwn`.

# Founding after a power loss reuses versions

- **Found by:** a check of the group.
- **Showed:** A group founded on a torn log gave an acknowledged version to another commit.
- **Cause:** A member opened its store in a way that drops a torn tail.
- **Fix:** A founder leaves its log as it is, and is judged as a single primary is. One that needs mending is refused.
- **Test:** `tests/faults/group/founding_after_a_power_loss_reuses_versions.py`.

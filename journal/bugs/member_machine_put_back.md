# Member machine put back

- **Found by:** a check of old disks.
- **Showed:** A member whose directory and state directory were copied back helped to elect a log that lacked acknowledged commits.
- **Cause:** The two agreed with each other.
- **Fix:** A copied witness puts the member in doubt. A volume's snapshot still cannot be told.
- **Test:** `tests/faults/old-disks/member_machine_put_back.py`.

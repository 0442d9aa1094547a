# Every member at a new address

- **Found by:** a check of the group.
- **Showed:** A group whose members had all moved never had a primary again.
- **Cause:** Only a primary or a winning candidate wrote addresses to etcd.
- **Fix:** A member that has moved and hears no primary adds its own.
- **Test:** `tests/faults/group/every_member_at_a_new_address.py`.

# A frozen first address hid a name's others

- Showed: followers stayed offline, and no member reached etcd.
- Cause: it took every connection, so it won every race.
- Fix: an address that took a connection goes to the back.
- Test: `tests/faults/surroundings/hung_first_address_hides_the_others.py`.

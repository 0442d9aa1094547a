# A name server that denied the members' names blocked a takeover

- Showed: status was clean, and then the standbys could not dial each other.
- Cause: a denial erased the name's last answer.
- Fix: fleet links, which prove their peer, go on using it.
- Test: `tests/faults/surroundings/denied_names_block_the_takeover.py`.

# The crowd at 30 GB, now that relays encode

## The question

Each relay now makes its own ships' deltas. On one machine, relays and ships share the processors and one disk, and 30 GB for each of them does not fit. So only separate machines can say:
with capped disks and caches of 4%, does each of eight ships on scattered bases get in step within 1.25 times its link's time plus 15 s, and if not, what does it wait for?

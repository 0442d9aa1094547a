# The whole fleet

## The questions

At full load a follower takes a quarter to two fifths of a core, so 32 cores carry about 100, and fewer while ships return. Only more machines can say:

1. Does the convoy's slowest ship still relapse at about 110 followers, when each ship has a core to itself? That takes 100 cores, and also tries the scripts.
2. Do placing and shared bodies hold when 300 ships and 300 more at sea return to 900 relays, and when a tenth of those and the primary lose power? That takes about 950 cores.

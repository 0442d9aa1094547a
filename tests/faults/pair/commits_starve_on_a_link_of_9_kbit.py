"""The members are joined as a ship is by satellite."""
# Known issue: pair-on-9-kbit
from pair_stories import commits_cross_a_link_that_drops

commits_cross_a_link_that_drops(1200)

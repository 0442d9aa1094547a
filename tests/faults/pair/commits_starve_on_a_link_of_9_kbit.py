"""The members are joined as a ship is by satellite."""
# Needs idle cores
from pair_stories import commits_cross_a_link_that_drops

commits_cross_a_link_that_drops(1200)

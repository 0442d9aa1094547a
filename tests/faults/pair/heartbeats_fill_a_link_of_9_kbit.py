"""The members are joined as a ship is by satellite, and have more to send than one connection can carry."""
from pair_stories import commits_cross_a_link_that_drops

commits_cross_a_link_that_drops(1200, 200)

"""The members have the narrowest link that the manual allows."""
from pair_stories import commits_cross_a_link_that_drops

commits_cross_a_link_that_drops(32_000)

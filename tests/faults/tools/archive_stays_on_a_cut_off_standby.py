"""An archiver is given both members of a pair, as the manual says, and fetches from the standby. The link
between the members fails, and the primary takes over. The archiver can reach both throughout.

It must go on at the primary, and keep getting points. CONTROL=1 kills the standby instead of cutting it off.
"""
from archive_rig import archive_through_a_takeover
from pair_rig import Site
from rig import finish

site = Site()
newest, first, age = archive_through_a_takeover(site, site.standby, site.first)
finish(
    newest >= first,
    f"commits go on from version {first}; the archive ends at {newest}, with an age of {age:.0f} s",
)

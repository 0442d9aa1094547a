"""An archiver is given both members of a pair, and fetches from the primary. That member loses its fleet
links, so no node tells it that the standby has taken over. The archiver can reach both throughout.

The archive must get the new primary's commits, or at least `tidemark_archive_age_seconds` must grow, so that
TidemarkArchiveOld fires.
CONTROL=1 kills the primary instead of cutting it off.
"""
from archive_rig import archive_through_a_takeover
from pair_rig import Site
from rig import finish

site = Site()
newest, first, age = archive_through_a_takeover(site, site.first, site.standby)
finish(
    newest >= first or age > 30,
    f"commits go on from version {first}; the archive ends at {newest}, with an age of {age:.1f} s",
)

"""The standby loses both of its directories."""
from pair_rig import wipe
from pair_stories import standby_goes_back

standby_goes_back(lambda site, node: lambda: wipe(node))

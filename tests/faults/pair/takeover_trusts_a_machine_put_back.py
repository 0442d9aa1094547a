"""Both of the standby's directories are put back from a file backup."""
from pair_stories import standby_goes_back

standby_goes_back(lambda site, node: site.image_of(node, node.dir, node.state))

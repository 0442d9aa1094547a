"""The standby's data directory is put back from an old copy. Its witness is untouched."""
from pair_stories import standby_goes_back

standby_goes_back(lambda site, node: site.image_of(node, node.dir))

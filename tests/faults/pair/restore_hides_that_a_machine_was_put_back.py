"""Both of the standby's directories are put back, and `tidemark restore` is run on it."""
from pair_rig import refuses_restore
from pair_stories import standby_goes_back


def prepare(site, node):
    put_back = site.image_of(node, node.dir, node.state)
    return lambda: (put_back(), refuses_restore(node))


standby_goes_back(prepare, meets_primary=True)

"""Both of the standby's directories are put back. It runs with no link, and then gets `tidemark restore`."""
import time

from pair_rig import refuses_restore
from pair_stories import standby_goes_back


def prepare(site, node):
    put_back = site.image_of(node, node.dir, node.state)

    def go_back():
        put_back()
        site.wiring.cut(node)
        node.start()
        time.sleep(1)
        node.stop()
        site.wiring.heal(node)
        refuses_restore(node)

    return go_back


standby_goes_back(prepare, meets_primary=True)

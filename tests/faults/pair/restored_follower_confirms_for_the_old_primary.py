"""The depot loses its directory, and is restored from a backup from before the takeover."""
import shutil

from pair_rig import back_up, restore
from pair_stories import follower_returns_to_the_old_primary


def prepare(site, depot):
    backup = back_up(depot)
    return lambda: (shutil.rmtree(depot.dir), restore(depot, "--from", backup))


follower_returns_to_the_old_primary(prepare)

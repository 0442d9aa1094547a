"""Both of the depot's directories are put back from before the takeover, and it gets `tidemark restore`."""
from pair_rig import restore
from pair_stories import follower_returns_to_the_old_primary


def prepare(site, depot):
    put_back = site.image_of(depot, depot.dir, depot.state)
    return lambda: (put_back(), restore(depot))


follower_returns_to_the_old_primary(prepare)

"""The depot loses its data directory. A new follower and a new member join the old primary."""
import shutil

from pair_rig import follow
from pair_stories import follower_returns_to_the_old_primary


def prepare(site, depot):
    def go_back():
        shutil.rmtree(depot.dir)
        site.followers.append(follow(site.node("newcomer"), site.first))
        site.enlist(site.node("m3"))

    return go_back


follower_returns_to_the_old_primary(prepare)

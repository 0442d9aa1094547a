"""The standby's data directory is put back from an old copy, and then restored from a later backup."""
from pair_rig import back_up, restore_member
from pair_stories import standby_goes_back


def prepare(site, node):
    put_back = site.image_of(node, node.dir)
    site.commit(site.first)
    backup = back_up(site.first)
    return lambda: (put_back(), restore_member(node, backup))


standby_goes_back(prepare)

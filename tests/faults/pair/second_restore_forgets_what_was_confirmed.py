"""The standby is restored from a fresh backup, then in place, and then from an older backup."""
from pair_rig import back_up, restore, restore_member
from pair_stories import standby_goes_back


def prepare(site, node):
    backup = back_up(site.first)
    return lambda: (restore_member(node, back_up(site.first)), restore(node), restore(node, "--from", backup))


standby_goes_back(prepare, meets_primary=True)

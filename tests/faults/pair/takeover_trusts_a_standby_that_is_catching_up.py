"""While the primary runs, the standby is restored from an older backup of its own."""
from pair_rig import back_up, restore_member
from pair_stories import standby_goes_back


def prepare(site, node):
    backup = back_up(node)
    return lambda: restore_member(node, backup)


standby_goes_back(prepare, meets_primary=True)

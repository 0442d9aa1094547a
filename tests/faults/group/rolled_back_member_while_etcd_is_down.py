"""As rolled_back_member_loses_commits, but etcd is down from the snapshot until the rollback, so that nothing
that runs afterwards has heard of the commits. CONTROL=1 leaves the volume as it is.
"""
from faults import own_mounts

own_mounts()
from rollback_rig import roll_back_a_member

roll_back_a_member(etcd_is_down=True)

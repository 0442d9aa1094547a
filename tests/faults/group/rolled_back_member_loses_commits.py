"""In a group of three, commits are acknowledged while one member is down. Then the two that hold them lose
power, and one comes back on a snapshot of its volume. No acknowledged commit may be lost. Needs `unshare -m`.
CONTROL=1 leaves the volume as it is.
"""
from faults import own_mounts

own_mounts()
from rollback_rig import roll_back_a_member

roll_back_a_member()

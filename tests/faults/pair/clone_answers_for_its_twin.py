"""A clone with another name must not stand for the standby that alone has confirmed commits."""
from faults import own_mounts

own_mounts()
from clone_rig import twins_take_turns

twins_take_turns("-clone")

"""A clone with another name calls the primary, and stops. The original returns, and confirms commits."""
from faults import own_mounts

own_mounts()
from clone_rig import twins_take_turns

twins_take_turns("-clone", after_the_cut=[True, False])

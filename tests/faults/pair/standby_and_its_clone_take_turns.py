"""A clone with another name confirms commits in the standby's place, and the original then starts."""
from faults import own_mounts

own_mounts()
from clone_rig import twins_take_turns

twins_take_turns("-clone", after_the_cut=[True], clone_confirms=True)

"""All members last knew the standby under its clone's name. The original then confirms commits."""
from faults import own_mounts

own_mounts()
from clone_rig import twins_take_turns

twins_take_turns("-clone", before_the_cut=[True], after_the_cut=[False])

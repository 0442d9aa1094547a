"""A clone with another name must not be promoted while its twin, which alone has a confirmed commit, is away.
CONTROL=1 promotes the standby.
"""
from faults import own_mounts

own_mounts()
from clone_rig import clone_answers_for_its_twin

clone_answers_for_its_twin(["ship", "other ship"], promoted="clone")

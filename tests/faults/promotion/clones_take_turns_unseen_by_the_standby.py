"""The standby's list has a follower under its clone's name. It then confirms a commit, and `promote`
must not take the clone's answer for its own. CONTROL=1 leaves the clone off.
"""
from faults import own_mounts

own_mounts()
from clone_rig import clone_answers_for_its_twin

clone_answers_for_its_twin(["ship", "other ship"], seen_last=1)

"""`promote` must not take the answer of a clone with the same name for that of the follower that alone has a
confirmed commit. CONTROL=1 leaves the clone off.
"""
from faults import own_mounts

own_mounts()
from clone_rig import clone_answers_for_its_twin

clone_answers_for_its_twin(["ship", "ship"])

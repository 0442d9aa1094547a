"""A ship shows a booking, of which no report reaches the primary. It is then resumed from an earlier image
with its memory, and its clocks are moved on. Once it has a link, it must take a new restore id.
CONTROL=1 only pauses it.
"""
# Known issue: resumed-unheard
from faults import own_mounts

own_mounts()
from resumed_follower import resume_and_judge

resume_and_judge(heard=False)

# A ship's processor time in a convoy

## The question

[Among a thousand followers](full-fleet.md), the median ship was in step after 11.2 s, where 0.5.0 took 5.9 on another rig. That one gave each ship a core, and this one puts ten on eight.
Is it the rig or the product? The same machines must run both in turn, and their cores are slower than the developers'. One machine of ships and three of relays are enough.

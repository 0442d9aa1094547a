"""The manual's rescue for "a file was replaced or cut short", on a pair's primary: first beside its standby,
and then while it commits alone. After each there must be a whole pair with every acknowledged commit.

CONTROL=1 replaces a log file each time.
"""
from pair_rig import Site, back_up, must, restore, wipe
from rescue_rig import put_key_back, spoil
from rig import finish, until

FAULTS = [("witness", "replaced"), ("primary.key", "cut"), ("entries", "cut"), ("data", "cut")]
site = Site()
site.commit(site.primary(), 100, 30_000)


def is_whole_again():
    must(site.whole(90), f"no whole pair after {name} was {how}")
    for member in site.members:
        assert member.reaches(site.commit(site.primary()), 60)
        until(lambda: isinstance(member.call("READ", *site.acknowledged), list), 120)  # until it is mended
        site.is_held_by(member)


for name, how in FAULTS:
    primary, (standby,) = site.primary(), site.standbys()
    spoil(primary, site, name, how)
    primary.stop()
    site.take_over(standby)
    primary.start()
    is_whole_again()

for name, how in [*FAULTS[:3], ("data", "replaced")]:
    primary, (standby,) = site.primary(), site.standbys()
    standby.kill()
    site.take_over(primary)
    spoil(primary, site, name, how)
    backup = back_up(primary)
    primary.stop()
    put_key_back(primary)
    restore(primary, "--from", backup, "--force")
    wipe(standby)
    primary.start(), standby.start()
    is_whole_again()
finish(True, "the pair became whole each time")

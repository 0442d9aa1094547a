"""Followers whose tokens let them forward writes."""

SLOW = "--pace", "1h"  # so whatever new it shows has come from the primary


def issue(lab, primary, name, *options):
    """Returns the token's file. `primary` is a running one, also of a group."""
    path = lab.directory / f"{name}.token"
    lab.run("token", "issue", name, primary.address, "-o", path, *options)
    return path


def in_step(node):
    node.wait_state("in_step")
    return node


def writer(lab, primary, *options, name="depot", **more):
    token = issue(lab, primary, name, "--write-all")
    return in_step(lab.follower(primary, *options, token_file=token, **more))


def behind_wiring(wiring, source, lab, primary, *options, name, **more):
    """A follower of `source` alone. The wiring knows it by its name, and can cut or narrow its link."""
    wiring.options_for(source, source.fleet_address)
    options += (*wiring.options_for(name, None), "--source", source.fleet_address)
    return lab.follower(primary, *options, name=name, **more)

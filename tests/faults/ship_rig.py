"""Slices, and ships with tokens of their own."""
import json

from command_rig import at, do
from rig import TMP, Node


def set_slice(primary, name, *prefixes):
    do(
        "slice",
        "set",
        name,
        *[word for each in prefixes for word in ("--prefix", each)],
        "--address",
        at(primary),
    )


def issue(primary, name, slice_name=None):
    path = f"{TMP}/{name}.token"
    do(
        "token",
        "issue",
        name,
        "--output",
        path,
        "--address",
        at(primary),
        *["--slice", slice_name] * bool(slice_name),
    )
    return path


def follow(node, address, token, *options):
    node.args = ["follower", "--primary", address, "--token-file", token, *options]
    return node.start()


def new_ship(name):
    ship = Node(name)
    ship.relays = False
    return ship


def ranges(node):
    return json.dumps((node.status().get("slice") or {}).get("ranges"))

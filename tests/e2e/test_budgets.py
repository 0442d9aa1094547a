"""The disk that pins and catch-up bodies may take."""

import os

import pytest

from harness import wait_until
from harness.wire import Wire

MIB = 1 << 20


def overwrite(node, parts):
    """Commits a MiB of new values, which do not compress, to each of those parts of the keys."""
    for part in parts:
        node.put({f"{part:02}/{number:04}": os.urandom(1024) for number in range(1024)})


def overwrite_until_saved(node, parts, checkpoints):
    """Old pages count toward --pin-mb only once a checkpoint has replaced them."""
    goal = int(node.info()["store_checkpoints"]) + checkpoints
    wait_until(lambda: overwrite(node, parts) or int(node.info()["store_checkpoints"]) >= goal, "checkpoints")


@pytest.mark.parametrize("pin_mb, ends", [(8, True), (64, False)])
def test_a_lone_pin_ends_if_it_keeps_more_than_pin_mb(lab, pin_mb, ends):
    node = lab.primary("--pin-mb", pin_mb, "--cache-mb", 16)
    overwrite(node, range(12))
    node.stop()  # so that the pinned pages are all on disk
    wire = Wire(node.start().address)
    version, old = wire.call("PIN", 600_000)[0], node.read("00/0000")
    overwrite_until_saved(node, range(12), checkpoints=4)
    if ends:
        wait_until(lambda: "EXPIRED" in wire.call("AT", version, "READ", "00/0000"), "the pin to end")
        wait_until(lambda: int(node.info()["store_held_disk_bytes"]) < MIB, "its pages to be freed")
    else:
        assert int(node.info()["store_held_disk_bytes"]) > 12 * MIB
        assert wire.call("AT", version, "READ", "00/0000") == [version, 0, [old]]


def test_a_pin_within_pin_mb_outlasts_writes_to_other_keys(lab):
    node = lab.primary("--pin-mb", 4, "--cache-mb", 16)
    wire, version = Wire(node.address), node.put({"a": "1"})
    assert wire.call("PIN", 600_000)[0] == version
    overwrite_until_saved(node, range(8), checkpoints=30)
    assert wire.call("AT", version, "READ", "a") == [version, 0, [b"1"]]


def test_spools_stay_near_spool_mb(lab, primary):
    def spooled():
        return int(primary.info()["spool_bytes"]) / MIB

    overwrite(primary, range(40))
    wait_until(lambda: int(primary.info()["sealed_version"]) == primary.version(), "the seal")
    slow = lab.follower(primary, "--max-rate", "10kB")
    wait_until(lambda: spooled() > 39, "the default budget to take the whole body")
    slow.stop()
    primary.stop()

    primary.options += ["--spool-mb", "2"]
    primary.start()
    follower, sizes = lab.follower(primary, "--max-rate", "20MB"), []
    wait_until(lambda: sizes.append(spooled()) or follower.info()["snapshots_applied"] == "1")
    # On top of the budget come a window of 8 MiB, and up to nine chunks of 1 MiB that were being packed.
    assert max(sizes) <= 2 + 8 + 9
    follower.wait_version(primary.version())
    assert follower.contents() == primary.contents()

"""A pair whose seats belong to its directories, and whose entries are chained."""

import json

import pytest

from golden.commits import contents_after, stage
from golden.nodes import FILES, lay_out
from harness import wait_until
from harness.group import Pair

pytestmark = pytest.mark.parametrize("files", sorted(FILES.glob("*/pair")), ids=lambda path: path.parent.name)


def laid_out(lab, files):
    return [lay_out(lab.primary(name=name, start=False), files, name) for name in ("first", "second")]


def expect_every_commit(primary, files):
    reached = json.loads((files / "reached.json").read_text())
    assert primary.contents() == contents_after(3)
    assert int(primary.info()["term"]) > reached["term"]
    words = [word for operation in list(stage(2))[5] for word in operation]
    assert primary.call("COMMIT", "ID", "2/5", "SINCE", 1, *words) == reached["version"]
    assert primary.put({"new": "1"}) > reached["version"]


def test_both_go_on_with_no_operator_and_no_copy(lab, files):
    pair = Pair(lab).form(*laid_out(lab, files))
    expect_every_commit(pair.primary(), files)
    (standby,) = pair.standbys()
    standby.wait_version(pair.primary().version())
    for member in pair.members:
        assert "joins again" not in member.log() and "took version" not in member.log()


def test_the_standby_alone_has_every_commit(lab, files):
    first, second = laid_out(lab, files)
    pair = Pair(lab)
    pair.key_file, pair.listed = second.key_file, [first.fleet_address]
    pair.enlist(second)
    lab.run("takeover", second.address, "--force")
    wait_until(lambda: second.info()["state"] == "serving")
    expect_every_commit(second, files)

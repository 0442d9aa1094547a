"""An archive's notes and an import's, in the formats that release 0.4.0 did not have."""

import json
import shutil

import pytest

from golden import test_golden
from golden.commits import contents_after
from golden.nodes import FILES, lay_out, primary_of_notes
from harness import free_address

pytestmark = pytest.mark.parametrize(
    "release", sorted(path.parent for path in FILES.glob("*/archive.json")), ids=lambda path: path.name
)


def test_an_archive_restores_each_point(lab, release):
    archive = shutil.copytree(release / "archive", lab.directory / "archive")
    assert all(b"TIDEARCH\2" in file.read_bytes() for file in archive.iterdir())
    lab.run("verify", archive)
    primary, pairs = lay_out(lab.primary(start=False), FILES / "0.4.0"), contents_after(3)
    for number, version in enumerate(json.loads((release / "archive.json").read_text())):
        pairs[b"archived/%d" % number] = b"1"
        copy = lab.follower(primary, source=free_address(), start=False)
        lab.run_on(copy, "restore", "--from", archive, "--at", f"v{version}")
        copy.start().wait_version(version)
        assert copy.contents() == pairs


def test_an_import_goes_on_from_its_note(lab, release):
    primary = lay_out(lab.primary(start=False), primary_of_notes(release))
    shutil.copytree(release / "unfinished", lab.directory, dirs_exist_ok=True)
    reached = json.loads((lab.directory / "reached.json").read_text())
    test_golden.test_an_import_goes_on_from_its_note(lab, primary, reached)

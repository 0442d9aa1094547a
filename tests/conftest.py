import re
import shutil

import pytest

from harness import Lab


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not item.get_closest_marker("long"))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    """Puts a failure's place and likely cause on its FAILED line, which may be all that CI keeps."""
    report = (yield).get_result()
    if report.failed and (crash := getattr(report.longrepr, "reprcrash", None)):
        lines = [" ".join(line.split())[:250] for line in crash.message.strip().splitlines()]
        causes = [line for line in lines if re.search(r"FAILED|BROKEN|SUMMARY|\berror\b|^assert ", line)]
        place = f"{crash.path.rpartition('/')[2]}:{crash.lineno}"
        crash.message = " | ".join(dict.fromkeys([place, *lines[:1], *causes[:4], *lines[-1:]]))


@pytest.fixture
def lab(tmp_path, monkeypatch):
    monkeypatch.delenv("STATE_DIRECTORY", raising=False)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    lab = Lab(tmp_path)
    yield lab
    lab.close()
    shutil.rmtree(tmp_path)


@pytest.fixture
def primary(lab):
    return lab.primary()


@pytest.fixture
def group(lab):
    return lab.group()


@pytest.fixture
def follower(lab, primary):
    node = lab.follower(primary)
    node.wait_state("in_step")
    return node

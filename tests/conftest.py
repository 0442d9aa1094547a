import shutil

import pytest

from harness import Lab


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: not item.get_closest_marker("long"))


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

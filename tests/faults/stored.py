"""Gives a node the golden files of an earlier release, as if that had run it."""
import shutil
from pathlib import Path
from types import SimpleNamespace

from golden.nodes import FILES, lay_out
from rig import TMP


def stored_by(release, node, role="primary"):
    lay_out(SimpleNamespace(directory=Path(node.dir), state_dir=Path(node.state)), FILES / release, role)
    for name in "join.token", "primary.key":
        shutil.copy(FILES / release / "primary" / name, TMP)
    return node

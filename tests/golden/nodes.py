"""Where a node's golden files go."""

import hashlib
import shutil
from pathlib import Path

FILES = Path(__file__).parent


def witness_of(node):
    name = hashlib.sha256(bytes(node.directory.resolve()) + b"/").hexdigest()[:32]
    return node.state_dir / f"{name}.witness"


def lay_out(node, release):
    shutil.rmtree(node.directory, ignore_errors=True)
    shutil.copytree(release / node.role, node.directory)
    node.state_dir.mkdir(exist_ok=True)
    shutil.copy(release / f"{node.role}.witness", witness_of(node))
    return node

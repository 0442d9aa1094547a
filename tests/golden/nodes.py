"""Where a node's golden files go."""

import gzip
import hashlib
import json
import shutil
from pathlib import Path

FILES = Path(__file__).parent
# A larger file is mostly holes or zeros, and is kept gzipped.
_LARGEST_PLAIN = 64 << 10


def witness_name(directory):
    return hashlib.sha256(bytes(directory) + b"/").hexdigest()[:32] + ".witness"


def witness_of(node):
    return node.state_dir / witness_name(node.directory.resolve())


def revocations_of(node):
    """The copy beside the witness, which is named after the directory and the database."""
    database = witness_of(node).read_bytes()[20:36]
    name = hashlib.sha256(bytes(node.directory.resolve()) + b"/" + database).hexdigest()[:32]
    return node.state_dir / f"{name}.revocations"


def slices_of(node):
    return revocations_of(node).with_suffix(".slices")


def supervised(lab, follower, primary, token_file, monthly_budget):
    """A `tidemark followers`, not started yet, whose only region is that follower."""
    config = lab.directory / "followers.toml"
    config.write_text(
        f'state-dir = "{follower.state_dir}"\nmonthly-budget = {monthly_budget}\ncache-mb = 64\n'
        f'[[follower]]\ndir = "{follower.directory}"\nlisten = "{follower.address}"\n'
        f'primary = ["{primary.fleet_address}"]\ntoken-file = "{token_file}"\n'
    )
    supervisor = lab.add("followers", "supervisor", (), False, None)
    supervisor.address, supervisor.state_dir = follower.address, follower.state_dir
    supervisor.command = lambda: [supervisor.binary, "followers", "--config", config]
    return supervisor


def traffic_of(supervisor):
    name = hashlib.sha256(bytes(supervisor.command()[-1])).hexdigest()[:16]
    return supervisor.state_dir / f"{name}.traffic"


def expect_only_a_reboot(follower, restore_id):
    """Its witness was found, and is no copy. But it served alone, on a machine that does not remember it."""
    assert f"; after restore {restore_id} it reports {follower.call('VERSION')[1]}" in follower.log()


def restore_id_of_follower(release):
    """Before 0.3.0 every new follower's was 0."""
    return json.loads((release / "expected.json").read_text()).get("restore_id", 0)


def primary_of_notes(release):
    """The release whose primary that one's notes are about."""
    return release if release.name in ("0.1.0", "0.2.0") else FILES / "0.3.0"


def save(node, release, name):
    """Without the noise with which a member holds room."""
    shutil.copytree(node.directory, release / name, ignore=shutil.ignore_patterns("member-room"))
    for path in list((release / name).iterdir()):
        if path.is_file() and path.stat().st_size > _LARGEST_PLAIN:
            Path(f"{path}.gz").write_bytes(gzip.compress(path.read_bytes(), mtime=0))
            path.unlink()
    witness = witness_of(node)
    for path in node.state_dir.glob(f"{witness.name}*"):
        if path.suffix != ".member-room":
            shutil.copy(path, release / (name + path.name.removeprefix(witness.stem)))
    if revocations_of(node).exists():
        shutil.copy(revocations_of(node), release / f"{name}.revocations")
    if slices_of(node).exists():
        shutil.copytree(slices_of(node), release / f"{name}.slices")


def lay_out(node, release, name=None):
    name = name or node.role
    shutil.rmtree(node.directory, ignore_errors=True)
    shutil.copytree(release / name, node.directory)
    for path in list(node.directory.glob("*.gz")):
        path.with_suffix("").write_bytes(gzip.decompress(path.read_bytes()))
        path.unlink()
    node.state_dir.mkdir(exist_ok=True)
    # Over the witness of this build's `init`, or beside its canary, an old one would pass for a copy.
    for own in node.state_dir.glob(f"{witness_of(node).name}*"):
        own.unlink()
    for path in release.glob(f"{name}.witness*"):
        shutil.copy(path, node.state_dir / (witness_of(node).stem + path.name.removeprefix(name)))
    for path in release.glob(f"{name}.revocations"):
        shutil.copy(path, revocations_of(node))
    for path in release.glob(f"{name}.slices"):
        shutil.copytree(path, slices_of(node))
    return node

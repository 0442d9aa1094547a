"""Writes the database of 0.4.0 after rotations of its key: the root, the key, a token and files."""

import shutil
import sys
import tempfile
from pathlib import Path

from golden.nodes import FILES, lay_out
from harness import free_address
from harness.lab import Lab


def write_rotated(lab, out):
    out.mkdir()
    primary = lay_out(lab.primary(name="rotating", start=False), FILES / "0.4.0").start()
    primary.wait_state("serving")
    rotate = "key", "rotate", primary.address, "--root-key-file", out / "root.key"
    lab.run(*rotate)
    lab.run("token", "issue", "ship", "--output", out / "ship.token", primary.address)
    lab.run("backup", primary.address, out / "backup")
    ship = lab.follower(primary, source=free_address(), token_file=out / "ship.token", start=False)
    lab.run_on(ship, "restore", "--from", out / "backup")
    lab.run("delta", "ticket", ship.start().address, "ticket")
    lab.run(*rotate, "--abandon")
    primary.put({"rotated": "1"})
    lab.run("delta", "make", primary.address, "ticket", out / "delta", "--for", "ship", "--plain")
    for name in "primary.key", "keys", "revocations":
        shutil.copy(primary.directory / name, out)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        lab = Lab(Path(scratch))
        try:
            write_rotated(lab, (FILES / f"{sys.argv[1]}-rotated").resolve())
        finally:
            lab.close()

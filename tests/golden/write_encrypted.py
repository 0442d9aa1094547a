"""Writes encrypted files of the database of 0.4.0, with the key that opens them."""

import hashlib
import shutil
import sys
import tempfile
from pathlib import Path

from golden.nodes import FILES, lay_out
from harness import free_address
from harness.lab import Lab

# It does not pack, so its file has more than one message.
LARGE = {b"large": hashlib.shake_128(b"large").digest(270_000)}


def write_large(lab, primary, out):
    primary.put(LARGE)
    lab.run("backup", primary.address, out / "large.backup", "--encrypt-to", out / "key.pub")


def write_encrypted(lab, out):
    out.mkdir()
    lab.run("key", "generate", "--output", out / "key")
    primary = lay_out(lab.primary(name="encrypting", start=False), FILES / "0.4.0").start()
    primary.wait_state("serving")
    lab.run("backup", primary.address, out / "backup", "--encrypt-to", out / "key.pub")
    lab.run("token", "issue", "ship", "--output", out / "ship.token", primary.address)
    ship = lab.follower(primary, source=free_address(), token_file=out / "ship.token", start=False)
    lab.run_on(ship, "restore", "--from", out / "backup", "--decrypt-key-file", out / "key")
    lab.run("delta", "ticket", ship.start().address, out / "ticket")

    shutil.rmtree(lab.directory / "archive", ignore_errors=True)
    archiver = lab.archiver(primary, "--encrypt-to", out / "key.pub")
    archiver.reach(primary.version())
    archiver.reach(primary.put({"encrypted": "1"}))
    archiver.stop()
    shutil.copytree(archiver.directory, out / "archive", ignore=shutil.ignore_patterns("*.lock"))
    lab.run("delta", "make", primary.address, out / "ticket", out / "delta", "--for", "ship")
    write_large(lab, primary, out)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        lab = Lab(Path(scratch))
        try:
            write_encrypted(lab, (FILES / f"{sys.argv[1]}-encrypted").resolve())
        finally:
            lab.close()

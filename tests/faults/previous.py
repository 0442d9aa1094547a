"""The programs of earlier releases."""
import functools
import os
from pathlib import Path

from rig import TMP

PREVIOUS = os.path.abspath(os.environ.get("TIDEMARK_PREVIOUS", "build/release-0.5.0/build/tidemark"))


@functools.cache
def outdated():
    """A copy of 0.5.0 that names only the protocols of 0.4.0 in its handshakes, and so speaks those."""
    program, copy = Path(PREVIOUS).read_bytes(), Path(TMP, "outdated")
    assert b"tidemark/5" in program
    copy.write_bytes(program.replace(b"tidemark/5", b"tidemark/4"))
    copy.chmod(0o755)
    return str(copy)

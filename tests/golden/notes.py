"""Golden notes name versions that a primary now skips as it starts, so a test gives its copy another."""

import struct

from harness.encoding import crc32c, varint

_HEAD_BYTES = 12  # the name and the format


def renumber_export(note, version):
    """The version follows a short text, which begins with its length."""
    _renumber(note, _HEAD_BYTES + 1 + note.read_bytes()[_HEAD_BYTES], version)


def renumber_import(folder, version):
    (note,) = (path for path in folder.iterdir() if path.read_bytes().startswith(b"TIDEIMPT"))
    _renumber(note, _HEAD_BYTES, version)


def _renumber(note, at, version):
    old = note.read_bytes()[:-4]
    assert old[at] < 128
    new = old[:at] + varint(version) + old[at + 1 :]
    note.write_bytes(new + struct.pack("<I", crc32c(new)))

"""Each value ends in its own CRC-32C, as many binary records do. An import stops at a bad line. The file is
made again, with that line mended and with corrected weights, and the import is repeated with --resume.

It must refuse, since "the earlier records have changed", or else store the file's values. CONTROL=1 ends each
value in another kind of checksum.
"""
import base64
import hashlib
import json
import struct

from command_rig import at, run
from faults import CONTROL
from rig import TMP, Node, finish

FILE = f"{TMP}/seals.jsonl"


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return struct.pack("<I", crc ^ 0xFFFFFFFF)


def write(weight, last_line):
    bodies = {f"seal/{n:04}": struct.pack("<II", n, weight + n) for n in range(1000)}
    values = {
        key: body + (hashlib.md5(body).digest()[:4] if CONTROL else crc32c(body))
        for key, body in bodies.items()
    }
    with open(FILE, "w") as file:
        for key, value in values.items():
            print(json.dumps({"key": key, "value_base64": base64.b64encode(value).decode()}), file=file)
        print(last_line, file=file)
    return values


primary = Node("primary").init().primary()
command = ["import", at(primary), FILE, "--state-dir", f"{TMP}/notes"]
write(1000, '{"key":"total"')
assert run(*command)[0] == 2
values = write(24000, '{"key":"total","value":"1000"}')
code, said = run(*command, "--resume")
if code != 0:
    finish(True, f"--resume refuses: {said}")
stale = sum(got != wanted for got, wanted in zip(primary.call("MGET", *values), values.values()))
finish(stale == 0, f"--resume exits 0, and {stale} of 1000 keys differ from the file. It said: {said}")

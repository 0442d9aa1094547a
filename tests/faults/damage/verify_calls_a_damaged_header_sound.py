"""`verify` said that a directory with a damaged header was sound.

One of a stopped primary's two headers is overwritten. `verify` must name it and change nothing, and a start
must mend it. CONTROL=1 damages nothing.
"""
import faults
from rig import Node, finish


def header(number):
    with open(f"{primary.dir}/header.{number}", "rb") as file:
        return file.read()


primary = Node("primary").init().primary()
faults.put(primary, "k", "v")
primary.stop()
assert header(0) == header(1)
if not faults.CONTROL:
    with open(f"{primary.dir}/header.0", "r+b") as file:
        file.write(bytes(len(header(1))))
before = header(0), header(1)
code, said = primary.tool("verify")
assert (header(0), header(1)) == before
primary.primary().stop()
assert " is sound" in primary.tool("verify")[1] and header(0) == header(1)
named = "header.0" in said and " is sound" not in said
finish(code == 0 and named != bool(faults.CONTROL), f"verify exited {code}: {said}")

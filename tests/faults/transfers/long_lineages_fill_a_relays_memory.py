"""primary -> faulty source -> relay. The faulty source holds an ordinary token and passes frames on. Once it
adds 30 StepToPass frames, each with a step of 200 bytes and a lineage of 19 MB that nobody signed.

A bad frame closes only its link, and the relay, with a cache of 64 MiB, needs about 128 MiB more. It must
stay below 512 MiB.
CONTROL=1 puts the same bytes into the steps, and gives them a short lineage.
"""
import time

from faulty_peer import HEADER_BYTES, STEP, faulty_relay, join_step, split_step
from faults import CONTROL, put
from rig import Node, finish
from wire import number

STEP_TO_PASS, armed = bytes([192 + 32]), []
epochs = [b"12345678" + number(i) + b"\1" for i in range(1 if CONTROL else 1_600_000)]
lineage = number(len(epochs)) + b"".join(epochs)


def change(frame):
    if frame[0] & 63 == STEP and armed and armed.pop():
        head, target, _ = split_step(frame)
        header = head[-HEADER_BYTES:]
        for base in range(target + 1000, target + 1030):
            point = b"\1" + number(base) + header[:25] + (base + 1).to_bytes(8, "little") + header[33:]
            yield join_step(STEP_TO_PASS + lineage + point, [bytes(19_000_000 if CONTROL else 1)])
    yield frame


primary = Node("primary").init().primary()
source = faulty_relay(primary, change)
relay = Node("relay").follower(source, "--source", source, "--cache-mb", 64)
for i in range(3):
    assert relay.reaches(put(primary, "cargo", i), 20)
armed.append(True)
reached = relay.reaches(put(primary, "cargo", 3), 90)
time.sleep(1)
peak = relay.rss_mb("VmHWM") if relay.proc.poll() is None else None
finish(
    reached and peak < 512,
    f"the relay's peak is {peak} MiB, and it {'has' if reached else 'lacks'} the last commit",
)

"""Two of redis-py's pipeline(transaction=False), each to a primary of its own with default settings.

1. A bulk load of 1,300,000 SETs of 100 bytes.
2. 2,000 documents of 100 kB, each committed and read back.
redis-py sends a whole pipeline before it reads a reply. The manual names no limit on a pipeline, and says
that the server refuses nothing. Every request must be answered. Needs redis-py. CONTROL=1 sends half as many,
which is under 128 MiB.
"""
import os
import shutil
import sys

try:
    import redis
except ImportError:
    system_python = shutil.which("python3", path=os.defpath)
    if os.path.samefile(system_python, sys.executable):
        raise
    os.execv(system_python, [system_python, *sys.argv])
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Node, finish

PART = 2 if os.environ.get("CONTROL") else 1
load = (("SET", f"shipment/{n:08}", "x" * 100) for n in range(1_300_000 // PART))
documents = (
    request
    for n in range(2000 // PART)
    for request in (("COMMIT", "PUT", f"document/{n:05}", os.urandom(100_000)), ("READ", f"document/{n:05}"))
)


def send(primary, requests):
    # With a pool of its own, no release of redis-py sends the pipeline a second time.
    pipeline = redis.Redis(connection_pool=redis.ConnectionPool(port=primary.port)).pipeline(
        transaction=False
    )
    for request in requests:
        pipeline.execute_command(*request)
    count, began = len(pipeline), time.time()
    try:
        answered = len(pipeline.execute())
    except redis.ConnectionError:
        answered = 0
    return (
        answered == count,
        (
            f"{primary.name}: {answered} of {count} replies after {time.time() - began:.0f} s, "
            f"with {primary.call('VERSION')[0] - 1} commits made"
        ),
    )


with ThreadPoolExecutor() as pool:
    results = list(
        pool.map(send, [Node(name).init().primary() for name in ("load", "documents")], (load, documents))
    )
finish(all(right for right, _ in results), "; ".join(figure for _, figure in results))

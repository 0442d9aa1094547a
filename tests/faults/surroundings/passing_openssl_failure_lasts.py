"""OpenSSL gets no memory for a while, on a primary and its follower: while commits flow, and while they link.

Neither may end, nor speak of forgery, damage or the wrong token, and afterwards the follower must be in step
under the same restore id. CONTROL=1 leaves OpenSSL its memory.
"""
import os
import re
import time
from pathlib import Path

from faults import CONTROL, put, sh
from rig import TMP, Client, Node, finish

Path(f"{TMP}/short.c").write_text(
    """
#include <openssl/crypto.h>
#include <stdlib.h>
#include <unistd.h>
static int is_short(void) { return access(getenv("SHORT_WHILE"), F_OK) == 0; }
static void *take(size_t size, const char *file, int line) { return is_short() ? NULL : malloc(size); }
static void *grow(void *old, size_t size, const char *file, int line) {
  return is_short() ? NULL : realloc(old, size);
}
static void give(void *old, const char *file, int line) { free(old); }
__attribute__((constructor)) static void begin(void) {
  if (!CRYPTO_set_mem_functions(take, grow, give)) abort();
}
"""
)
sh("cc", "-shared", "-fPIC", "-o", f"{TMP}/short.so", f"{TMP}/short.c", "-lcrypto")


def start(node):
    os.environ.update(LD_PRELOAD=f"{TMP}/short.so", SHORT_WHILE=f"{node.dir}.short")
    node.start()


primary, ship = Node("primary").init(), Node("ship")
primary.args = ["primary"]
ship.args = ["follower", "--primary", primary.addr, "--token-file", f"{TMP}/join.token"]
for node in (primary, ship):
    start(node)
assert ship.reaches(put(primary, "cargo", 0), 30)
restore_id = ship.call("VERSION")[1]
for victim, restarted in ((ship, None), (primary, None), (ship, primary), (primary, ship)):
    flag, writer = Path(f"{victim.dir}.short"), Client(primary.port)
    if not CONTROL:
        flag.touch()
    writer.send("SET", "cargo", 1)
    if restarted:
        restarted.kill()
        start(restarted)
    time.sleep(1)
    flag.unlink(missing_ok=True)
    if victim.proc.poll() is not None or not ship.reaches(put(primary, "cargo", 2), 15):
        finish(False, f"after {victim.name} was short: {victim.tail()}")
said = primary.tail(1000) + "\n" + ship.tail(1000)
print(said)
blamed = re.findall(r".*(?:not signed|damage|tokens of|garbled|does not speak).*", said)
finish(not blamed and ship.call("VERSION")[1] == restore_id, f"misleading lines: {blamed}")

"""A node in a virtual machine under QEMU's software emulation, which can be saved and resumed with its
memory. `make test-large` installs what it needs.
"""
import glob
import json
import os
import re
import shlex
import shutil
import socket
import subprocess
from pathlib import Path

from faults import sh
from rig import BIN, TMP, Client, Err, Node, until

GUEST = os.path.abspath("build/guest")
MODULES = """virtio_ring virtio virtio_pci_modern_dev virtio_pci_legacy_dev virtio_pci failover
net_failover virtio_net virtio_blk crc16 crc32c_generic mbcache jbd2 ext4 vmgenid""".split()
HOST = "10.0.2.2"  # the host's loopback, as the guest sees it


class Machine(Node):
    def boot(self, *options):
        """Makes a database in the machine, and starts `primary` on it. Its key and token appear in TMP."""
        root = Path(TMP, "initrd")
        for name in ("bin", "dev", "proc", "sys", "srv", "modules"):
            (root / name).mkdir(parents=True)
        for library in re.findall(r"(/\S+) \(", subprocess.check_output(["ldd", BIN], text=True)):
            sh("cp", "--parents", "-L", library, root)
        shutil.copy(BIN, root / "bin/tidemark"), shutil.copy(f"{GUEST}/bin/busybox", root / "bin")
        found = {path.stem: path for path in Path(GUEST).rglob("*.ko")}
        for number, name in enumerate(filter(found.get, MODULES)):
            shutil.copy(found[name], root / f"modules/{number:02}.ko")
        words = ["--name", self.name, "--listen", f"0.0.0.0:{self.port}", "--password-file", "/password"]
        words += ["--fleet-listen", f"0.0.0.0:{self.fleet}", "--advertise", self.addr, *map(str, options)]
        (root / "password").write_text("secret")
        (root / "init").write_text(
            f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mount -t proc none /proc; mount -t sysfs none /sys; mount -t devtmpfs none /dev
for each in /modules/* /modules/*; do insmod $each 2> /dev/null; done
ip link set lo up; ip link set eth0 up; ip addr add 10.0.2.15/24 dev eth0
mount -t ext4 /dev/vda /srv
tidemark init /srv/data --state-dir /srv/state
tar -cC /srv/data primary.key join.token | base64 > /dev/ttyS1; echo > /dev/ttyS1 '#'
tidemark primary /srv/data --state-dir /srv/state {shlex.join(words)}
echo "exit $?"; sleep 1000
"""
        )
        (root / "init").chmod(0o755)
        sh("sh", "-c", f"cd {root} && find . | cpio -o -H newc > {TMP}/initrd.cpio")
        sh("truncate", "-s", "400M", f"{TMP}/disk"), sh("mkfs.ext4", "-qF", f"{TMP}/disk")
        self.launch()
        assert until(lambda: "#" in Path(TMP, "keys").read_text(), 150), self.tail(20)
        sh("sh", "-c", f"base64 -di {TMP}/keys | tar -xC {TMP}")

    def launch(self, *more):
        forwards = "".join(f",hostfwd=tcp:127.0.0.1:{port}-:{port}" for port in (self.port, self.fleet))
        words = f"""qemu-system-x86_64 -accel tcg -cpu Westmere -m 512 -nodefaults -display none
            -device vmgenid -kernel {glob.glob(f"{GUEST}/boot/vmlinuz*")[0]} -initrd {TMP}/initrd.cpio
            -drive file={TMP}/disk,format=raw,if=virtio -nic user,model=virtio-net-pci{forwards}
            -chardev file,id=log,path={self.log},append=on -serial chardev:log -serial file:{TMP}/keys
            -qmp unix:{TMP}/qmp,server=on,wait=off""".split()
        self.proc = subprocess.Popen([*words, "-append", "console=ttyS0 quiet mitigations=off", *more])
        monitor = socket.socket(socket.AF_UNIX)
        assert until(lambda: monitor.connect_ex(f"{TMP}/qmp") == 0, 30)
        self.monitor = monitor.makefile("rw")
        self.ask("qmp_capabilities")

    def ask(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True)
        while "return" not in (reply := json.loads(self.monitor.readline())):
            assert "error" not in reply, reply
        return reply["return"]

    def snapshot(self):
        """Saves its disk and memory, and lets it run on. Returns a function that takes it back to now."""
        self.ask("stop"), self.ask("migrate-set-parameters", **{"max-bandwidth": 1 << 33})
        self.ask("migrate", uri=f"exec:cat > {TMP}/memory")
        assert until(lambda: self.ask("query-migrate").get("status") == "completed", 60)
        sh("cp", f"{TMP}/disk", f"{TMP}/saved")
        self.ask("cont")

        def go_back():
            self.kill()
            sh("cp", f"{TMP}/saved", f"{TMP}/disk")
            self.launch("-incoming", f"exec:cat {TMP}/memory")
            assert until(lambda: self.ask("query-status")["status"] != "inmigrate", 60)
            self.ask("cont")

        return go_back

    def call(self, *words, timeout=30):
        try:
            client = Client(self.port, timeout)
            try:
                client("AUTH", "secret")
                return client(*words)
            finally:
                client.close()
        except OSError as error:
            return Err(f"DOWN {error}")

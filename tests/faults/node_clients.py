"""Runs a few lines of JavaScript on a stock client that is set up exactly as docs/group.md shows.

Needs `npm ci` in tests/clients. The lines are the body of an async function of `client` and `word`, which is
called once for each word that is sent.
"""
import json
import select
import subprocess

from rig import NODES

CONNECT = {
    "node-redis": """
        import { createSentinel } from "redis";
        const options = (ms) => ({ pingInterval: 500, socket: { socketTimeout: ms, connectTimeout: ms } });
        const client = createSentinel({ name: "north", sentinelRootNodes: members,
                                        maxCommandRediscovers: 0, scanInterval: 10000,
                                        nodeClientOptions: options(2000),
                                        sentinelClientOptions: options(1000) });
        client.on("error", () => {});
        await client.connect();""",
    "ioredis": """
        import Redis from "ioredis";
        const client = new Redis({ name: "north", sentinels: members, autoResendUnfulfilledCommands: false,
                                   reconnectOnError: (error) => /^(READONLY|LOADING)/.test(error.message),
                                   sentinelCommandTimeout: 1000, socketTimeout: 2000 });
        client.on("error", () => {});""",
}
SERVE = """
    import { createInterface } from "node:readline";
    const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
    const hear = async () => (await lines.next()).value;
    for (let word; (word = await hear()) !== undefined; )
      console.log(await work(client, word).catch((error) => `error: ${error.message}`));
    process.exit();"""


class Program:
    def __init__(self, library, ports, body):
        members = json.dumps([{"host": "127.0.0.1", "port": port} for port in ports])
        source = (
            f"const members = {members};{CONNECT[library]}\nasync function work(client,"
            f" word) {{{body}}}{SERVE}"
        )
        self.proc = subprocess.Popen(
            ["node", "--input-type=module", "-e", source],
            cwd="tests/clients",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )
        self.name, self.log = library, ""
        NODES.append(self)

    def send(self, word):
        self.proc.stdin.write(f"{word}\n".encode())

    def reply(self, seconds=30):
        """None if it says nothing for that long."""
        ready = select.select([self.proc.stdout], [], [], seconds)[0]
        return self.proc.stdout.readline().decode().strip() if ready else None

    def __call__(self, word, seconds=30):
        self.send(word)
        return self.reply(seconds)

    def kill(self):
        self.proc.kill()
        self.proc.wait()

// usage: sentinel_clients.mjs node-redis|ioredis GROUP ADDRESS,... PASSWORD
// Commits once for each line of its input, as docs/group.md shows, and prints the version.
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import Redis from "ioredis";
import { createSentinel } from "redis";

const [library, name, addresses, password] = process.argv.slice(2);
const members = addresses.split(",").map((address) => {
  const [host, port] = address.split(":");
  return { host, port: Number(port) };
});

function ioredis() {
  const client = new Redis({
    name,
    sentinels: members,
    password,
    sentinelPassword: password,
    autoResendUnfulfilledCommands: false,
    reconnectOnError: (error) => /^(READONLY|LOADING)/.test(error.message),
    sentinelCommandTimeout: 1000,
    socketTimeout: 2000,
  });
  client.on("error", () => {});
  return (...words) => client.call(...words);
}

async function nodeRedis() {
  const options = (ms) => ({
    password,
    pingInterval: 500,
    socket: { socketTimeout: ms, connectTimeout: ms },
  });
  const client = createSentinel({
    name,
    sentinelRootNodes: members,
    maxCommandRediscovers: 0,
    scanInterval: 10000,
    nodeClientOptions: options(2000),
    sentinelClientOptions: options(1000),
  });
  client.on("error", () => {});
  await client.connect();
  return (...words) => client.sendCommand(false, words);
}

const call = library === "ioredis" ? ioredis() : await nodeRedis();
for await (const key of createInterface({ input: process.stdin })) {
  for (let tries = 1; ; ++tries) {
    try {
      console.log(await call("COMMIT", "ID", key, "SINCE", "1", "IFABSENT", key, "PUT", key, library));
      break;
    } catch (error) {
      if (tries === 100 || error.message.startsWith("CONFLICT")) throw error;
      await setTimeout(100);
    }
  }
}
process.exit();

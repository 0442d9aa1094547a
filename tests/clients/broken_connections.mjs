// usage: broken_connections.mjs PORT CASE OPTIONS_AS_JSON
// Runs ioredis through a proxy that breaks the connection once, and ignores the errors that follow.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { setTimeout } from "node:timers/promises";
import Redis from "ioredis";

const [port, scenario, options] = process.argv.slice(2);
const ignore = () => {};
let cut = ignore;
let losesReply = false;

const proxy = createServer((near) => {
  const far = connect(Number(port), "127.0.0.1").on("error", ignore);
  cut = () => [near, far].forEach((socket) => socket.destroy());
  near.on("error", ignore).pipe(far);
  far.on("data", (reply) => {
    losesReply ? cut() : near.write(reply);
    losesReply = false;
  });
}).listen(0, "127.0.0.1");
await once(proxy, "listening");

const shared = new Redis(proxy.address().port, "127.0.0.1");
await shared.ping();
const client = shared.duplicate(JSON.parse(options)).on("error", ignore);
await client.ping();

async function breakConnection() {
  cut();
  await setTimeout(500);
}

const scenarios = {
  async resend() {
    losesReply = true;
    await client.incr("a");
  },
  async watch() {
    await client.watch("a");
    await new Redis(Number(port), "127.0.0.1").set("a", "first");
    await breakConnection();
    await client.multi().set("a", "second").exec();
  },
  async half() {
    await client.multi({ pipeline: false });
    await client.set("a", "debit");
    await breakConnection();
    await client.set("b", "credit");
    await client.exec();
  },
};
await scenarios[scenario]().catch(ignore);
process.exit();

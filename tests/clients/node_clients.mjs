// usage: node_clients.mjs node-redis|ioredis URL
import assert from "node:assert/strict";
import Redis from "ioredis";
import { createClient } from "redis";

const [library, url] = process.argv.slice(2);
const io = library === "ioredis";
const client = io ? new Redis(url) : await createClient({ url }).connect();
client.on("error", (error) => assert.fail(error));
const call = (...words) => (io ? client.call(...words) : client.sendCommand(words));

const version = await call("COMMIT", "ID", "first", "SINCE", "1", "PUT", "a", "é");
assert.equal(typeof version, "number");
assert.deepEqual(await call("READ", "a", "absent"), [version, 0, ["é", null]]);
assert.deepEqual(await call("RANGE", "", ""), [version, 0, ["a", "é"], 0]);
assert.equal((await call("WAITVERSION", String(version), "1000"))[0], version);
await assert.rejects(call("COMMIT", "IFABSENT", "a"), /CONFLICT/);
assert.match(await client.info(), /^role:primary\r$/m);

const replies = await client.multi().set("b", "2").del("a").exec();
assert.deepEqual(io ? replies.map(([, reply]) => reply) : replies, ["OK", 1]);

const numbers = Array.from({ length: 2000 }, (_, number) => number);
const versions = await Promise.all(numbers.map((number) => call("COMMIT", "PUT", "n", String(number))));
assert.deepEqual(
  versions,
  numbers.map((number) => version + 2 + number),
);

await client.set("done", library);
await (io ? client.quit() : client.close());

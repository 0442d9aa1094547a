// usage: everyday_calls.mjs node-redis|ioredis URL
import assert from "node:assert/strict";
import Redis from "ioredis";
import { createClient, WatchError } from "redis";

const [library, url] = process.argv.slice(2);
const many = Object.fromEntries(Array.from({ length: 100 }, (_, number) => [`app:k${100 + number}`, ""]));

async function gathered(pages) {
  const keys = [];
  for await (const page of pages) keys.push(...page);
  return keys;
}

async function withNodeRedis() {
  const client = await createClient({ url }).connect();
  assert.equal(await client.set("app:a", "one", { condition: "NX" }), "OK");
  assert.equal(await client.set("app:a", "two", { condition: "XX", GET: true }), "one");
  assert.equal(await client.append("app:a", "!"), 4);
  assert.deepEqual(
    await Promise.all([client.incrBy("app:n", -3), client.get("app:n"), client.getRange("app:a", -2, -1)]),
    [-3, "-3", "o!"],
  );
  assert.deepEqual(await client.multi().getDel("app:a").exists("app:a").ttl("app:n").exec(), ["two!", 0, -1]);
  assert.deepEqual(await client.mGet(["app:a", "app:n"]), [null, "-3"]);
  assert.ok(await client.mSetNX(many));
  assert.deepEqual(await gathered(client.scanIterator({ MATCH: "app:k*" })), Object.keys(many));
  await client.watch("app:n");
  await client.decr("app:n");
  await assert.rejects(client.multi().incr("app:done").exec(), WatchError);
  await assert.rejects(client.get("other"), /NOPERM/);
  await client.incr("app:done");
  await client.close();
}

async function withIoredis() {
  const client = new Redis(url);
  assert.equal(await client.set("app:a", "one", "NX"), "OK");
  assert.equal(await client.set("app:a", "two", "XX", "GET"), "one");
  assert.equal(await client.append("app:a", "!"), 4);
  const replies = async (batch) => (await batch.exec()).map(([error, reply]) => error ?? reply);
  assert.deepEqual(await replies(client.pipeline().decrby("app:n", 3).get("app:n").strlen("app:a")), [
    -3,
    "-3",
    4,
  ]);
  assert.deepEqual(await replies(client.multi().getdel("app:a").type("app:a").setnx("app:n", 1)), [
    "two!",
    "none",
    0,
  ]);
  assert.equal(await client.msetnx(many), 1);
  assert.deepEqual(await gathered(client.scanStream({ match: "app:k*" })), Object.keys(many));
  await client.watch("app:n");
  await client.unlink("app:n");
  assert.equal(await client.multi().incr("app:done").exec(), null);
  await assert.rejects(client.get("other"), /NOPERM/);
  await client.incr("app:done");
  await client.quit();
}

await (library === "ioredis" ? withIoredis() : withNodeRedis());

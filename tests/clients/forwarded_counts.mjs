// usage: forwarded_counts.mjs LIBRARY PORT KEY SINCE
// Counts through a follower until stdin ends: in KEY with commits that have IDs, and in KEY/plain with INCR,
// which it never resends. Prints its tally after each round, and fails on an answer that cannot be right.
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import Redis from "ioredis";
import { createClient } from "redis";

const [library, port, key, firstSince] = process.argv.slice(2);
const ignore = () => {};

const libraries = {
  async ioredis() {
    // With this alone, a request whose connection breaks would never be settled.
    const safe = { autoResendUnfulfilledCommands: false, maxRetriesPerRequest: 0 };
    const client = new Redis(Number(port), "127.0.0.1", safe).on("error", ignore);
    return (...words) => client.call(...words);
  },
  async "node-redis"() {
    const client = await createClient({ url: `redis://127.0.0.1:${port}` })
      .on("error", ignore)
      .connect();
    return (...words) => client.sendCommand(words.map(String));
  },
};
const send = await libraries[library]();

// The reply, or the error's code.
async function call(...words) {
  try {
    return await send(...words);
  } catch (error) {
    const code = /^[A-Z]{3,}(?= )/.exec(error.message)?.[0] ?? "closed";
    assert(["OFFLINE", "TIMEOUT", "READONLY", "LOADING", "closed"].includes(code), error);
    await setTimeout(20);
    return code;
  }
}

let ending = false;
process.stdin.on("end", () => (ending = true)).resume();
const tally = { commits: 0, increments: 0, in_doubt: 0 };
let since = Number(firstSince);
while (!ending) {
  let version;
  do version = await call("COMMIT", "ID", `${key}/${tally.commits}`, "SINCE", since, "ADD", key, 1);
  while (typeof version === "string");
  since = version;
  ++tally.commits;
  const read = await call("LATEST", "READ", key);
  assert(typeof read === "string" || Number(read[2][0]) === tally.commits, read);
  const reply = await call("INCR", `${key}/plain`);
  if (typeof reply === "number") ++tally.increments;
  if (reply === "TIMEOUT" || reply === "closed") ++tally.in_doubt;
  console.log(JSON.stringify(tally));
}
process.stdout.write("", () => process.exit());

#!/usr/bin/env node
// @ts-check
// Records a scan on the primary, then reads it back from the depot's own follower, with node-redis.
// usage: depot_lookup.mjs PRIMARY_ADDRESS FOLLOWER_ADDRESS CONTAINER PLACE
import { createClient } from "redis";

const [primaryAddress, followerAddress, container, place] = process.argv.slice(2);
if (place === undefined) {
  console.error("usage: depot_lookup.mjs PRIMARY_ADDRESS FOLLOWER_ADDRESS CONTAINER PLACE");
  process.exit(2);
}

/** @param {string} address */
const connect = (address) =>
  createClient({ url: `redis://${address}`, password: process.env.TIDEMARK_PASSWORD }).connect();
const primary = await connect(primaryAddress);
const depot = await connect(followerAddress);

const key = `container/${container}/last-scan`;
// A version's number can mean another commit on another history or database. With its epoch it cannot.
const commit = primary.sendCommand(["COMMIT", "PUT", key, place]);
/** @type {[unknown, [number, string]]} */
const [, [written, epoch]] = await Promise.all([commit, primary.sendCommand(["LASTCOMMIT"])]);

// A follower may lag, or go back. This answer includes the commit; after 10 s it fails with TIMEOUT.
const atLeast = ["ATLEAST", String(written), epoch, "BLOCK", "10000"];
/** @type {[number, number, string[]]} */
const [version, , [value]] = await depot.sendCommand([...atLeast, "READ", key]);
console.log(`${container} was last seen at ${value} (written at version ${written}, read at ${version})`);

await Promise.all([primary.close(), depot.close()]);

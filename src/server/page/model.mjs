// @ts-check
// The fleet as /v1/status reports it, arranged as a tree.
import { stateName } from "./format.mjs";

/** @typedef {{kind: string, permille: number, bytes_done: number, bytes_total: number}} Transfer */
/**
 * @typedef {object} Delay
 * @property {string} cause
 * @property {string} reason
 * @property {number} bytes_per_second
 * @property {string} forecast
 * @property {number | null} time_left_ms
 * @property {number} permille
 * @property {number} monthly_budget
 */
/**
 * @typedef {object} Follower
 * @property {string} id
 * @property {string} name
 * @property {string} token
 * @property {string} source
 * @property {string} source_id
 * @property {boolean} silent
 * @property {boolean} revoked
 * @property {boolean} budget_spent
 * @property {boolean} second_hand
 * @property {string} relay
 * @property {string} state
 * @property {number} depth
 * @property {number} version
 * @property {number} lag_ms
 * @property {number} last_contact_ms
 * @property {number} pace_ms
 * @property {number} bytes_received
 * @property {number | null} month_bytes
 * @property {number | null} free_disk_bytes
 * @property {string | null} software_version
 * @property {string | null} slice
 * @property {Transfer} transfer
 * @property {Delay} delay
 * @property {boolean} [away] Set by the page, since an absent follower may be shown in another state.
 */
/**
 * @typedef {object} Status
 * @property {string} role
 * @property {string} name
 * @property {string} state
 * @property {string} state_reason
 * @property {string} database_id
 * @property {string} source
 * @property {number} depth
 * @property {number} version
 * @property {number} restore_id
 * @property {number} lag_ms
 * @property {number | null} free_disk_bytes
 * @property {number} damaged_ranges
 * @property {{name: string} | null} slice
 * @property {Transfer} transfer
 * @property {Delay} delay
 * @property {number} month_bytes
 * @property {Follower[]} fleet
 * @property {import("./group.mjs").Member[]} [members]
 * @property {import("./group.mjs").Group} [group]
 */
/**
 * A node that feeds others, or a group of followers that have no place in the tree. Those that a relay fed
 * last, and that are away, are `below` it too.
 * @typedef {{id: string, name: string, fed: Follower[], below: Follower[], branches: Branch[]}} Branch
 */

/**
 * The status as the page shows it. Followers that share a name get their id beside it. If the node's answer is
 * `overdueMs` old, every lag may have grown by that much, and no state is known but absence.
 * @type {(status: Status, overdueMs: number) => Status}
 */
export function asShown(status, overdueMs) {
  const byName = Map.groupBy(status.fleet, (row) => row.name);
  /** @type {(row: Follower) => string} */
  const nameOf = (row) => (byName.get(row.name)?.length === 1 ? row.name : `${row.name} (${row.id})`);
  const names = new Map(status.fleet.map((row) => [row.id, nameOf(row)]));
  /** @type {(state: string) => string} */
  const known = (state) => (overdueMs > 0 && state !== "absent" ? "unknown" : state);
  /** @type {(row: Follower) => string} */
  const stateOf = ({ state, silent, budget_spent, delay }) => {
    if (budget_spent && delay.cause === "budget") return "budget_spent";
    return silent ? "silent" : state;
  };
  /** @type {(delay: Delay) => Delay} */
  const knownDelay = (delay) => (overdueMs > 0 ? { ...delay, cause: "none", permille: 0 } : delay);
  const fleet = status.fleet.map((row) => ({
    ...row,
    name: nameOf(row),
    source: isRecalled(row) ? "unknown" : (names.get(row.source_id) ?? row.source),
    state: row.revoked ? "revoked" : known(stateOf(row)),
    away: row.revoked || row.state === "absent",
    delay: knownDelay(row.delay),
    lag_ms: row.lag_ms + overdueMs,
    last_contact_ms: row.last_contact_ms + overdueMs,
  }));
  const waits = status.group?.has_majority === false && ["serving", "offline"].includes(status.state);
  // A pair's primary that waits calls itself a standby, so that clients look for another.
  const leads = status.group?.leads;
  return {
    ...status,
    role: leads ? "primary" : status.role,
    members: status.members?.map((member) =>
      leads && member.self ? { ...member, role: "primary" } : member,
    ),
    delay: knownDelay(status.delay),
    state: known(waits ? "waiting" : status.state),
    lag_ms: status.lag_ms + overdueMs,
    fleet,
  };
}

/**
 * A follower that keeps its pace is not late, however long that is.
 * @type {(row: Follower) => number}
 */
export const lateMs = (row) => Math.max(0, row.lag_ms - row.pace_ms);

/**
 * Whether the node knows it only from its files, which have neither its source nor its pace.
 * @type {(row: Follower) => boolean}
 */
export const isRecalled = (row) => row.depth === 0;

/**
 * One that is `offline` still reports through its source, which hears no working primary.
 * @type {(row: Follower) => boolean}
 */
const hasSource = ({ away }) => !away;

/** @type {(row: Follower) => boolean} */
export const isConnected = (row) => hasSource(row) && row.state !== "offline";

/** @type {(text: string) => string[]} */
const wordsOf = (text) =>
  text
    .toLowerCase()
    .split(/[\s_-]+/)
    .filter(Boolean);

/**
 * Several words that spell a name find just that. Otherwise each may be anywhere in a row.
 * @type {(fleet: Follower[], query: string) => Follower[]}
 */
export function searchFor(fleet, query) {
  const words = query.toLowerCase().trim().split(/\s+/);
  const name = wordsOf(query).join(" ");
  const named = words.length > 1 ? fleet.filter((row) => wordsOf(row.name).join(" ") === name) : [];
  if (named.length > 0) return named;
  return fleet.filter((row) => {
    const { name, source, token, slice, software_version, relay, state } = row;
    const text = [name, source, token, slice, software_version, relay, state, stateName(state)]
      .join("\n")
      .toLowerCase();
    return words.every((word) => text.includes(word));
  });
}

/** @type {(status: Status) => Branch[]} */
export function relayTree(status) {
  const connected = status.fleet.filter(hasSource);
  const placed = new Set();
  const lostBy = Map.groupBy(
    status.fleet.filter((row) => !hasSource(row)),
    (row) => row.source_id,
  );
  /** @type {Map<string, Follower[]>} */
  const bySource = new Map();
  for (const row of connected) {
    if (!bySource.has(row.source_id)) bySource.set(row.source_id, []);
    bySource.get(row.source_id)?.push(row);
  }

  // Reports may be stale, so each follower is placed once, whatever it says.
  /** @type {(id: string, name: string, candidates: Follower[]) => Branch} */
  function grow(id, name, candidates) {
    const fed = candidates.filter((row) => !placed.has(row));
    for (const row of fed) placed.add(row);
    const branches = fed
      .filter((row) => row.relay)
      .map((row) => grow(row.id, row.name, bySource.get(row.id) ?? []))
      .filter((branch) => branch.below.length > 0);
    const below = [...fed, ...(lostBy.get(id) ?? []), ...branches.flatMap((branch) => branch.below)];
    return { id, name, fed, branches, below };
  }

  const root = grow(
    "root",
    status.name || status.role,
    connected.filter((row) => row.depth === status.depth + 1),
  );
  const moving = grow("moving", "Between sources", connected);
  const gone = status.fleet.filter((row) => !placed.has(row));
  const away = { id: "away", name: "Not connected", fed: gone, below: gone, branches: [] };
  root.below = status.fleet;
  return [root, ...[moving, away].filter((group) => group.fed.length > 0)];
}

/** @type {(branches: Branch[], id: string) => Branch | undefined} */
export function findBranch(branches, id) {
  for (const branch of branches) {
    const found = branch.id === id ? branch : findBranch(branch.branches, id);
    if (found) return found;
  }
  return undefined;
}

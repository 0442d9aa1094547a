// @ts-check
// Polls the node, keeps what the operator has chosen, and draws the page.
import { chartView } from "./chart.mjs";
import { element, show } from "./dom.mjs";
import { STATES, bytes, count, delayView, lag, stateBadge, stateName, transferProgress } from "./format.mjs";
import { groupNotices, groupView } from "./group.mjs";
import { asShown, findBranch, isConnected, lateMs, relayTree, searchFor } from "./model.mjs";
import { PAGE_ROWS, pagingView, tableView } from "./table.mjs";
import { treeView } from "./tree.mjs";

/** @typedef {import("./model.mjs").Status} Status */
/** @typedef {import("./model.mjs").Follower} Follower */
/** @typedef {{time_ms: number, followers: number, median_ms: number, p99_ms: number, worst_ms: number}} Sample */

const POLL_MS = 2000;
const OVERDUE_MS = 4000;
const PATIENCE_MS = 20000;
const STANDBY_HAS_NONE = "A standby feeds no follower. The primary's page shows the fleet.";

const search = /** @type {HTMLInputElement} */ (document.getElementById("search"));
const chosen = {
  state: "",
  branch: "",
  follower: "",
  square: "",
  page: 0,
  order: { column: "State", reversed: false },
};
/** @type {Status | undefined} */
let answer;
let answeredAt = Date.now();
/** @type {Sample[]} */
let history = [];
/**
 * The node keeps only the fleet's percentiles, so one follower's past begins when the page was opened.
 * @type {Map<number, Map<string, number>>}
 */
const lagsByTime = new Map();
let failure = "";
let signedOut = false;

/** @type {(row: Follower, state: string) => boolean} */
const inState = (row, state) =>
  state === "" || row.state === state || (state === "transferring" && row.transfer.kind !== "none");

/** @type {(node: Status) => void} */
function drawNode(node) {
  const follows = node.role !== "primary";
  /** @type {(name: string, value: import("./dom.mjs").Child) => Element | undefined} */
  const fact = (name, value) =>
    value ? element("div", {}, element("dt", {}, name), element("dd", {}, value)) : undefined;
  document.title = `${node.name || node.role} · Tidemark fleet`;
  show(
    "node",
    element("h1", {}, element("bdi", {}, node.name || node.role)),
    stateBadge(node.state),
    element(
      "dl",
      {},
      fact("Role", node.role),
      fact("Slice", node.slice && element("bdi", {}, node.slice.name)),
      fact("Version", count(node.version)),
      fact("Lag", follows && lag(node)),
      fact("Source", node.source),
      fact("Why behind", delayView(node)),
      fact("Transfer", transferProgress(node)),
      fact("Restore id", String(node.restore_id)),
      fact("Free disk", node.free_disk_bytes === null ? "unknown" : bytes(node.free_disk_bytes)),
      fact("Database", node.database_id.slice(0, 12)),
    ),
  );
}

/** @type {(fleet: Follower[]) => void} */
function drawStates(fleet) {
  const always = ["", "in_step", "catching_up", "absent", "transferring", chosen.state];
  const tiles = ["", ...STATES.toReversed(), "transferring"].map((state) => {
    const total = fleet.filter((row) => inState(row, state)).length;
    if (total === 0 && !always.includes(state)) return undefined;
    return element(
      "button",
      { "data-filter": state, "data-state": state, "aria-pressed": String(state === chosen.state) },
      element("b", {}, count(total)),
      stateName(state || "followers"),
    );
  });
  show("states", tiles);
}

/** @type {(node: Status) => string} */
function whyNoLags(node) {
  if (node.role === "standby" && node.fleet.length === 0) return STANDBY_HAS_NONE;
  if (node.state === "waiting") return "No lag can be known while commits wait.";
  if (history.length === 0 || node.fleet.some(isConnected))
    return "The first lags will show in a few seconds.";
  const since = new Date(history[0].time_ms).toLocaleTimeString("en-GB");
  return `This node has seen no connected follower since ${since}, when its record begins.`;
}

/** @type {(node: Status) => void} */
function drawChart(node) {
  /** @type {(name: string, kind: "worst" | "p99" | "median") => import("./chart.mjs").Series} */
  const series = (name, kind) => ({
    name,
    kind,
    points: history.map((sample) => [sample.time_ms, sample.followers > 0 ? sample[`${kind}_ms`] : null]),
  });
  const lines = [series("Worst", "worst"), series("99th percentile", "p99"), series("Median", "median")];
  const one = node.fleet.find((row) => row.id === chosen.follower);
  if (one) {
    lines.push({
      name: one.name,
      kind: "one",
      points: [...lagsByTime].map(([time, lags]) => [time, lags.get(one.id) ?? null]),
    });
  }
  show("chart", chartView(lines, document.getElementById("chart")?.clientWidth ?? 0, whyNoLags(node)));
}

/**
 * `found` are those that the search finds, in any state.
 * @type {(node: Status, found: Follower[]) => import("./dom.mjs").Child[]}
 */
function whyNoRows(node, found) {
  if (node.fleet.length === 0)
    return [node.role === "standby" ? STANDBY_HAS_NONE : "This node feeds no follower."];
  if (found.length === 0) return ["No follower matches."];
  const filters = [
    chosen.state && `the filter “${stateName(chosen.state)}”`,
    chosen.branch && "the chosen relay",
  ];
  return [
    `Hidden by ${filters.filter(Boolean).join(" and ")}: ${count(found.length)}. `,
    element("button", { "data-filter": "", "data-branch": chosen.branch }, "Show them"),
  ];
}

/** How old the last answer is, if the next has failed or is late, and otherwise 0. */
function overdueMs() {
  const age = Math.max(1, Date.now() - answeredAt);
  return failure || age > OVERDUE_MS ? age : 0;
}

function draw() {
  const overdue = overdueMs();
  const status = answer && asShown(answer, overdue);
  const since = new Date(answeredAt).toLocaleTimeString("en-GB");
  const problem = signedOut
    ? `The node no longer takes this page's password. Reload the page to sign in. The figures below are from ${since}.`
    : overdue > 0 && `The node has not answered since ${since}${failure}. The figures below are older.`;
  document.body.classList.toggle("overdue", overdue > 0);
  const damage =
    status?.damaged_ranges && `Damaged key ranges on this node: ${count(status.damaged_ranges)}.`;
  // Old advice could now do harm, as a second takeover would.
  const notices =
    overdue > 0 ? [problem, damage] : [problem, status?.state_reason, damage, ...groupNotices(status)];
  show(
    "notices",
    notices.map((text) => (text ? element("p", {}, text) : undefined)),
  );
  if (!status) return;
  const tree = relayTree(status);
  // A choice that is no longer on the page must not come back by itself.
  if (!findBranch(tree, chosen.branch)) chosen.branch = "";
  const found = chosen.square
    ? status.fleet.filter((row) => row.id === chosen.square)
    : searchFor(status.fleet, search.value);
  const matching = new Set(found.filter((row) => inState(row, chosen.state)));
  const rows = (findBranch(tree, chosen.branch)?.below ?? status.fleet).filter((row) => matching.has(row));
  chosen.page = Math.max(0, Math.min(chosen.page, Math.ceil(rows.length / PAGE_ROWS) - 1));

  drawNode(status);
  show("group", groupView(status, overdue > 0));
  drawStates(status.fleet);
  drawChart(status);
  show("tree", treeView(tree, matching, chosen.branch));
  show("paging", pagingView(rows.length, chosen.page));
  show(
    "table",
    rows.length > 0
      ? tableView(rows, chosen.order, chosen.page, chosen.follower)
      : element("p", { class: "empty" }, whyNoRows(status, found)),
  );
}

/**
 * Not relative to the whole address, which fetch refuses if it holds a password.
 * @type {(path: string) => URL}
 */
const addressOf = (path) => new URL(path, location.origin + location.pathname);

/** @type {(words: string) => (error: Error) => never} */
const explainAs = (words) => (error) => {
  throw error.name === "TimeoutError"
    ? new Error("it took too long", { cause: "timeout" })
    : new Error(words);
};

/**
 * Its errors are in words for the operator.
 * @type {(path: string) => Promise<any>}
 */
async function get(path) {
  const response = await fetch(addressOf(path), {
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(explainAs("it cannot be reached"));
  if (response.ok)
    return response.json().catch(explainAs("its answer was cut short, or came from something else"));
  const refusal = await response.json().catch(() => undefined);
  throw new Error(refusal?.message ?? `the request was refused with status ${response.status}`, {
    cause: response.status,
  });
}

/** @type {(fleet: Follower[]) => void} */
function rememberLags(fleet) {
  const now = history.at(-1)?.time_ms;
  if (now === undefined) return;
  lagsByTime.set(now, new Map(fleet.map((row) => [row.id, lateMs(row)])));
  for (const time of lagsByTime.keys()) if (time < history[0].time_ms) lagsByTime.delete(time);
}

/**
 * A browser holds a refused request back while it asks for a password. So if a small request is not `answered`
 * well after the node has turned away one with no password, the node is not the one that is late.
 * @type {(answered: Promise<unknown>) => Promise<void>}
 */
async function noticeSignOut(answered) {
  /** @type {(ms: number) => Promise<boolean>} */
  const lateAfter = (ms) =>
    Promise.race([answered.then(() => false), new Promise((resolve) => setTimeout(resolve, ms, true))]);
  if (!(await lateAfter(POLL_MS / 2))) return;
  const probe = await fetch(addressOf("v1/lag"), {
    cache: "no-store",
    credentials: "omit",
    signal: AbortSignal.timeout(OVERDUE_MS),
  }).catch(() => undefined);
  signedOut = probe?.status === 401 && (await lateAfter(POLL_MS));
}

async function poll() {
  try {
    const lags = get("v1/lag");
    noticeSignOut(lags.catch(() => undefined));
    [answer, history] = await Promise.all([get("v1/status"), lags]);
    answeredAt = Date.now();
    rememberLags(answer?.fleet ?? []);
    failure = "";
    signedOut = false;
  } catch (error) {
    const { cause, message } = /** @type {Error} */ (error);
    // A request that was held back ends by its time running out.
    if (cause !== "timeout") signedOut = cause === 401;
    failure = `: ${message}`;
  }
  setTimeout(poll, POLL_MS);
  draw();
}

document.addEventListener("click", ({ target }) => {
  const control = target instanceof Element && target.closest("button, i");
  if (!(control instanceof HTMLElement)) return;
  const { filter, branch, follower, column, page } = control.dataset;
  if (filter !== undefined) chosen.state = filter === chosen.state ? "" : filter;
  if (branch) chosen.branch = branch === chosen.branch ? "" : branch;
  if (column) chosen.order = { column, reversed: column === chosen.order.column && !chosen.order.reversed };
  if (follower) {
    chosen.follower = follower === chosen.follower ? "" : follower;
    if (control.tagName === "I") {
      search.value =
        (answer && asShown(answer, 0))?.fleet.find((row) => row.id === chosen.follower)?.name ?? "";
      chosen.state = chosen.branch = "";
      chosen.square = chosen.follower;
    }
  } else {
    chosen.page = Number(page ?? 0);
  }
  draw();
});
search.addEventListener("input", () => {
  chosen.page = 0;
  chosen.square = chosen.branch = "";
  draw();
});
addEventListener("resize", draw);
// A request to a node that hangs neither fails nor returns.
setInterval(() => overdueMs() > 0 && draw(), 500);
poll();

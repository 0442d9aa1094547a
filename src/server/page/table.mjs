// @ts-check
// The table of followers, a page at a time.
import { element } from "./dom.mjs";
import {
  STATES,
  bytes,
  count,
  delayView,
  duration,
  hasDelay,
  lag,
  stateBadge,
  transferProgress,
} from "./format.mjs";
import { isRecalled, lateMs } from "./model.mjs";

/** @typedef {import("./model.mjs").Follower} Follower */
/** @typedef {{column: string, reversed: boolean}} Order */
/**
 * @typedef {object} Column
 * @property {(row: Follower) => import("./dom.mjs").Child} cell
 * @property {(a: Follower, b: Follower) => number} compare
 * @property {boolean} [numeric]
 * @property {(row: Follower) => boolean} [needed] It is left out unless some row needs it.
 */

export const PAGE_ROWS = 100;
const alphabet = new Intl.Collator("en", { numeric: true });

/** @type {(field: "last_contact_ms" | "version", write: (n: number, row: Follower) => string) => Column} */
const figure = (field, write) => ({
  cell: (row) => write(row[field], row),
  compare: (a, b) => b[field] - a[field],
  numeric: true,
});

/** @type {(field: "month_bytes" | "free_disk_bytes") => Column} */
const size = (field) => ({
  cell: ({ [field]: amount }) => (amount === null ? "unknown" : bytes(amount)),
  compare: (a, b) => (b[field] ?? -1) - (a[field] ?? -1),
  numeric: true,
});

/** @type {(field: "slice" | "software_version", missing: string) => Column} */
const label = (field, missing) => ({
  cell: (row) => element("bdi", {}, row[field] ?? missing),
  compare: (a, b) => alphabet.compare(a[field] ?? "", b[field] ?? ""),
});

/** @type {(row: Follower) => number} */
const progress = ({ transfer }) => (transfer.kind === "none" ? 1001 : transfer.permille);

/** @type {(row: Follower) => number} */
const timeLeft = ({ delay }) => (delay.forecast === "never" ? Number.MAX_VALUE : (delay.time_left_ms ?? -1));

/** @type {Record<string, Column>} */
const COLUMNS = {
  Name: {
    cell: (row) =>
      element(
        "button",
        { "data-follower": row.id, title: `${row.name} (token ${row.token})` },
        element("bdi", {}, row.name),
      ),
    compare: (a, b) => alphabet.compare(a.name, b.name),
  },
  State: {
    cell: (row) => stateBadge(row.state),
    compare: (a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state),
  },
  Lag: { cell: lag, compare: (a, b) => lateMs(b) - lateMs(a), numeric: true },
  Version: figure("version", (version, row) => {
    if (!row.second_hand) return count(version);
    return version === 0 ? "unknown" : `≥ ${count(version)}`;
  }),
  Source: {
    cell: (row) => element("bdi", { title: row.source }, row.source),
    compare: (a, b) => alphabet.compare(a.source, b.source),
  },
  "Last contact": figure("last_contact_ms", (ms, row) => (row.second_hand ? "≤ " : "") + duration(ms)),
  "Why behind": { cell: delayView, compare: (a, b) => timeLeft(b) - timeLeft(a), needed: hasDelay },
  Pace: {
    cell: (row) => (isRecalled(row) ? "unknown" : row.pace_ms > 0 && duration(row.pace_ms)),
    compare: (a, b) => b.pace_ms - a.pace_ms,
    numeric: true,
    needed: (row) => row.pace_ms > 0 || isRecalled(row),
  },
  Transfer: {
    cell: (row) => transferProgress(row),
    compare: (a, b) => progress(a) - progress(b),
    needed: (row) => row.transfer.kind !== "none",
  },
  "This month": size("month_bytes"),
  "Free disk": size("free_disk_bytes"),
  Slice: { ...label("slice", ""), needed: (row) => Boolean(row.slice) },
  Release: label("software_version", "unknown"),
};

/** @type {(rows: Follower[], order: Order, page: number, chosen: string) => Element} */
export function tableView(rows, order, page, chosen) {
  const sign = order.reversed ? -1 : 1;
  const sorted = rows.toSorted(
    (a, b) => sign * COLUMNS[order.column].compare(a, b) || COLUMNS.Name.compare(a, b),
  );
  const columns = Object.entries(COLUMNS).filter(([, { needed }]) => !needed || rows.some(needed));
  const heads = columns.map(([title, { numeric = false }]) => {
    const direction = order.reversed === numeric ? "ascending" : "descending";
    return element(
      "th",
      { scope: "col", class: numeric && "figure", "aria-sort": title === order.column && direction },
      element("button", { "data-column": title }, title),
    );
  });
  const lines = sorted.slice(page * PAGE_ROWS, (page + 1) * PAGE_ROWS).map((row) =>
    element(
      "tr",
      { class: row.id === chosen && "chosen" },
      columns.map(([title, { cell, numeric }]) =>
        element("td", { class: numeric && "figure", "data-title": title }, cell(row)),
      ),
    ),
  );
  return element("table", {}, element("thead", {}, element("tr", {}, heads)), element("tbody", {}, lines));
}

/** @type {(total: number, page: number) => Element[]} */
export function pagingView(total, page) {
  const last = Math.min(total, (page + 1) * PAGE_ROWS);
  return [
    element(
      "span",
      {},
      total === 0 ? "0" : `${count(page * PAGE_ROWS + 1)}–${count(last)} of ${count(total)}`,
    ),
    element("button", { "data-page": page - 1, disabled: page === 0, "aria-label": "Previous page" }, "‹"),
    element("button", { "data-page": page + 1, disabled: last === total, "aria-label": "Next page" }, "›"),
  ];
}

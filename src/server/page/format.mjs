// @ts-check
// How figures and states are written.
import { element } from "./dom.mjs";

// Worst first: the order of the table, and of the filters from right to left.
export const STATES = [
  "fenced",
  "failed",
  "diverged",
  "no_space",
  "budget_spent",
  "waiting",
  "unknown",
  "silent",
  "loading",
  "catching_up",
  "offline",
  "absent",
  "revoked",
  "in_step",
  "serving",
];

/** @type {(state: string) => string} */
export const stateName = (state) => state.replaceAll("_", " ");

/** @type {(state: string) => Element} */
export const stateBadge = (state) =>
  element("span", { class: "state", "data-state": state }, stateName(state));

/** @type {(number: number) => string} */
export const count = (number) => number.toLocaleString("en-US");

/** @type {(amount: number, units: [number, string][]) => string} */
function inUnits(amount, units) {
  const [size, unit] = units.findLast(([least]) => amount >= least) ?? units[0];
  const scaled = amount / size;
  return `${Number(scaled.toFixed(scaled < 10 ? 1 : 0))} ${unit}`;
}

/** @type {(milliseconds: number) => string} */
export const duration = (milliseconds) =>
  inUnits(milliseconds, [
    [1, "ms"],
    [1e3, "s"],
    [60e3, "min"],
    [3600e3, "h"],
    [86400e3, "d"],
  ]);

/**
 * A node without data has no lag that could be compared with others'.
 * @type {(node: {version: number, lag_ms: number, second_hand?: boolean}) => string}
 */
export function lag({ version, lag_ms, second_hand }) {
  if (second_hand) return `≤ ${duration(lag_ms)}`;
  return version === 0 ? "unknown" : duration(lag_ms);
}

/** @type {(amount: number) => string} */
export const bytes = (amount) =>
  inUnits(amount, [
    [1, "B"],
    [1e3, "kB"],
    [1e6, "MB"],
    [1e9, "GB"],
    [1e12, "TB"],
  ]);

/** @type {(transfer: import("./model.mjs").Transfer) => Element | undefined} */
export function transferProgress({ kind, permille, bytes_done, bytes_total }) {
  if (kind === "none") return undefined;
  const size = bytes(bytes_done) + (bytes_total > 0 ? ` of ${bytes(bytes_total)}` : "");
  return element(
    "span",
    { class: "transfer" },
    element("progress", { max: 1000, value: permille }),
    `${Math.floor(permille / 10)}% ${kind}, ${size}`,
  );
}

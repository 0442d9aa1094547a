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

/** @typedef {Pick<import("./model.mjs").Follower, "transfer" | "delay" | "month_bytes">} Receiver */

/** @type {(permille: number) => import("./dom.mjs").Child[]} */
const bar = (permille) => [
  element("progress", { max: 1000, value: permille }),
  `${Math.floor(permille / 10)}% `,
];

/**
 * Each transfer starts from nothing, so its part is shown only if that of the whole way is not known.
 * @type {(node: Receiver) => Element | undefined}
 */
export function transferProgress({ transfer: { kind, permille, bytes_done, bytes_total }, delay }) {
  if (kind === "none") return undefined;
  const size = bytes(bytes_done) + (bytes_total > 0 ? ` of ${bytes(bytes_total)}` : "");
  return element("span", { class: "transfer" }, delay.permille === 0 && bar(permille), `${kind}, ${size}`);
}

/**
 * The state says all that there is to say of the other causes.
 * @type {(node: Receiver) => boolean}
 */
export const hasDelay = ({ delay }) =>
  ["link", "source", "follower", "max_rate", "budget", "unknown", "no_primary"].includes(delay.cause);

/** @type {(node: Receiver) => Element | undefined} */
export function delayView(node) {
  if (!hasDelay(node)) return undefined;
  const { reason, bytes_per_second, forecast, time_left_ms, permille, monthly_budget } = node.delay;
  const figures = [
    monthly_budget > 0 && `${bytes(node.month_bytes ?? 0)} of ${bytes(monthly_budget)}`,
    bytes_per_second > 0 && `${bytes(bytes_per_second)}/s`,
    time_left_ms !== null && `${stateName(forecast)} ${duration(Math.max(time_left_ms, 1000))} left`,
  ];
  return element(
    "span",
    { class: "delay", "data-forecast": forecast },
    element("span", {}, reason),
    element(
      "small",
      {},
      permille > 0 && bar(permille),
      permille > 0 && figures.some(Boolean) && "· ",
      figures.filter(Boolean).join(" · "),
    ),
  );
}

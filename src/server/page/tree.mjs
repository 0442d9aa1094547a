// @ts-check
// The relay tree: a line for each node that feeds others, and under it a square for each that it feeds.
import { element } from "./dom.mjs";
import { count, duration, lag, stateName } from "./format.mjs";
import { lateMs } from "./model.mjs";

/** @typedef {import("./model.mjs").Branch} Branch */
/** @typedef {import("./model.mjs").Follower} Follower */

/** @type {(branches: Branch[], shown: Set<Follower>, chosen: string) => Element} */
export function treeView(branches, shown, chosen) {
  /** @type {(row: Follower) => Element} */
  const square = (row) =>
    element("i", {
      "data-state": row.state,
      "data-follower": row.id,
      class: shown.has(row) ? undefined : "faded",
      title: `${row.name}: ${stateName(row.state)}, lag ${lag(row)}`,
    });

  /** @type {(branch: Branch) => Element} */
  function item(branch) {
    const lost = branch.id === "away" ? [] : branch.below.filter((row) => row.away);
    const counted = branch.id === "away" ? branch.below : branch.below.filter((row) => !row.away);
    const worst = counted.reduce((most, row) => Math.max(most, lateMs(row)), 0);
    return element(
      "li",
      {},
      element(
        "button",
        { "data-branch": branch.id, "aria-pressed": String(branch.id === chosen), title: branch.name },
        element("bdi", {}, branch.name),
        element(
          "small",
          {},
          count(counted.length),
          lost.length > 0 && ` + ${count(lost.length)} away`,
          worst > 0 && ` · worst ${duration(worst)}`,
        ),
      ),
      element("div", { class: "squares" }, branch.fed.map(square)),
      branch.branches.length > 0 && treeView(branch.branches, shown, chosen),
    );
  }
  // A search leaves only the paths to what it found.
  const matching = branches.filter(
    ({ id, below }) => id === "root" || id === chosen || below.some((row) => shown.has(row)),
  );
  return element("ul", {}, matching.map(item));
}

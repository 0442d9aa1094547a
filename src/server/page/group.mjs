// @ts-check
// The members of the node's group, if it is in one.
import { element } from "./dom.mjs";
import { count, duration } from "./format.mjs";

const SILENCE_MS = 750;

/**
 * Only a member that leads reports the last four.
 * @typedef {object} Member
 * @property {string} name
 * @property {string} role
 * @property {string} address
 * @property {string} seat
 * @property {boolean} self
 * @property {boolean} [reachable]
 * @property {string} [trouble]
 * @property {number} [version]
 * @property {number} [last_contact_ms]
 */
/**
 * @typedef {object} Group
 * @property {string} name
 * @property {boolean} has_majority
 * @property {boolean} leads
 * @property {string[]} waits_for
 * @property {boolean} alone
 * @property {string} etcd_trouble
 */

/**
 * Words, and the state whose colour they take.
 * @type {(member: Member, group: Group) => [string, string]}
 */
function condition(member, group) {
  const silence = member.last_contact_ms ?? 0;
  if (member.reachable === false && silence >= SILENCE_MS)
    return [`silent for ${duration(silence)}`, "failed"];
  if (group.waits_for.includes(member.name)) return ["waited for", "failed"];
  if (member.seat === "away") return ["away", "failed"];
  if (member.seat === "pending" && member.role !== "primary") return ["joining", "loading"];
  if (member.reachable === undefined && !member.self && member.role !== "primary")
    return [`${member.role}, condition unknown`, "unknown"];
  if (member.trouble) return [member.trouble, "failed"];
  if (!group.has_majority)
    return [member.role === "primary" ? "primary, no majority" : member.role, "offline"];
  return [member.role, member.role === "primary" || member.self || member.reachable ? "in_step" : "offline"];
}

/**
 * If the node's answer is `overdue`, any member may have any role by now.
 * @type {(status: {group?: Group, term?: number, members?: Member[]}, overdue: boolean) => import("./dom.mjs").Child[]}
 */
export function groupView({ group, term, members = [] }, overdue) {
  if (!group) return [];
  const cards = members.map((member) => {
    const [words, state] = overdue ? ["unknown", "unknown"] : condition(member, group);
    return element(
      "li",
      {},
      element("b", {}, element("bdi", { title: member.name }, member.name)),
      element("span", { class: "state", "data-state": state }, words),
      element("small", {}, member.address),
      !overdue && element("small", {}, `seat ${member.seat}`),
      member.version !== undefined &&
        element("small", {}, `synced ${member.version === 0 ? "unknown" : count(member.version)}`),
    );
  });
  return [
    element("h2", {}, `Group ${group.name} `, element("small", {}, `term ${term}`)),
    element("ul", {}, cards),
  ];
}

/** @type {(status?: {group?: Group, role: string, fleet: unknown[]}) => string[]} */
export function groupNotices(status) {
  const notices = [];
  if (status?.group?.waits_for.length) notices.push(`Commits wait for ${status.group.waits_for.join(", ")}.`);
  if (status?.group?.alone)
    notices.push("The primary commits alone, to one disk. Start the other member again, or replace it.");
  if (status?.group?.etcd_trouble)
    notices.push(`No takeover is possible, since etcd takes no write: ${status.group.etcd_trouble}`);
  if (status?.role === "standby" && status.fleet.length === 0)
    notices.push("This is a standby. The primary's page shows the followers.");
  return notices;
}

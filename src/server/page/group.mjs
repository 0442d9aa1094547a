// @ts-check
// The members of the node's group, if it is in one.
import { element } from "./dom.mjs";
import { count, duration } from "./format.mjs";

const SILENCE_MS = 750;

/**
 * Only a primary reports the last four.
 * @typedef {object} Member
 * @property {string} name
 * @property {string} role
 * @property {string} address
 * @property {boolean} counts
 * @property {boolean} self
 * @property {boolean} [reachable]
 * @property {string} [trouble]
 * @property {number} [version]
 * @property {number} [last_contact_ms]
 */
/** @typedef {{name: string, has_majority: boolean, etcd_trouble: string}} Group */

/**
 * Words, and the state whose colour they take.
 * @type {(member: Member, group: Group) => [string, string]}
 */
function condition(member, group) {
  const silence = member.last_contact_ms ?? 0;
  if (member.reachable === false && silence >= SILENCE_MS)
    return [`silent for ${duration(silence)}`, "failed"];
  if (!member.counts) return ["joining", "loading"];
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
      member.version !== undefined &&
        element("small", {}, `synced ${member.version === 0 ? "unknown" : count(member.version)}`),
    );
  });
  return [
    element("h2", {}, `Group ${group.name} `, element("small", {}, `term ${term}`)),
    element("ul", {}, cards),
  ];
}

/** @type {(status?: {group?: Group, role: string}) => string[]} */
export function groupNotices(status) {
  const notices = [];
  if (status?.group?.etcd_trouble)
    notices.push(`No takeover is possible, since etcd does not answer: ${status.group.etcd_trouble}`);
  if (status?.role === "standby") notices.push("This is a standby. The primary's page shows the followers.");
  return notices;
}

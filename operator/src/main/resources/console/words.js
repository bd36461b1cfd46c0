// The API's terms as an operator reads them.

/** @import { Verdict } from "./types.js" */

/** Worst first. @type {Record<string, string>} */
export const STATES = {
  violation: "Violation",
  contradicted: "Contradicted",
  unavailable: "Unavailable",
  risk: "Unknown, at risk",
  unknown: "Unknown",
  questioned: "Clear, in question",
  clear: "Clear",
};

/** @type {Record<string, string>} */
const CAUSES = {
  silent: "jammed or silent",
  replaying: "sending its backlog",
  strayed: "beyond its limits",
  folding: "its past is being read",
  revoked_key: "awaits its new key",
  too_close: "too close to call",
  unknown_action: "sent an action of an unknown type",
  region_clock: "its region's time was off",
  stood_down: "stood down before it was heard",
  history_lost: "unheard since history was lost",
  parked: "parked, and has not signed that it stayed",
  future_dated: "clock ahead",
  other_mission: "another mission",
};

/** @param {string} cause */
export function causeWords(cause) {
  return CAUSES[cause] ?? cause.replaceAll("_", " ");
}

/** @param {Verdict} verdict */
export function stateOf(verdict) {
  if (verdict.contradicted && verdict.answer !== "violation") return "contradicted";
  if (verdict.answer === "clear" && verdict.evidence === "lost") return "questioned";
  return verdict.answer === "unknown" && verdict.at_risk ? "risk" : verdict.answer;
}

/** @param {Iterable<string>} states */
export function worstOf(states) {
  const present = new Set(states);
  return Object.keys(STATES).find((state) => present.has(state));
}

/** @param {number} value */
export function figure(value) {
  return Math.round(value).toLocaleString("en");
}

/** @param {number} count @param {string} noun */
export function counted(count, noun) {
  return `${figure(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {string[]} names @param {number} [total] if these are only the first */
export function someOf(names, total) {
  const different = [...new Set(names)];
  const more = (total ?? different.length) - 3;
  return different.slice(0, 3).join(", ") + (more > 0 ? ` and ${figure(more)} more` : "");
}

/** @param {{lat?: number, lon?: number}} fix */
export function position({ lat, lon }) {
  return lat === undefined ? "no fix" : `${lat.toFixed(5)}, ${lon?.toFixed(5)}`;
}

/** @param {string} text */
export function sentence(text) {
  return text[0].toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}

/** Puts d-9 before d-10. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;

// What the page shows is all in its address, so Back, reloading and sharing a link work.

import { parseTime } from "./time.js";

/** The fields that name what the panel shows. The others belong to the list. */
const PANEL = [
  "incident",
  "rule",
  "place",
  "agent",
  "squad",
  "find",
  "at",
  "play",
  "span",
  "part",
  "sheet",
];

/** @typedef {Record<string, string | number>} Fields an empty value removes its field */

const search = new URLSearchParams(location.search);

/** The region that the whole page is about, or empty. Choosing another loads the page again. */
export const REGION = search.get("region") ?? "";

/** Whether the address asks for nothing in particular, so that a board of regions will do. */
export function isBare() {
  return !REGION && !search.has("whole") && ![...PANEL, "list"].some(field);
}

/** @param {string} region */
export function regionAddress(region) {
  return `?${new URLSearchParams({ region })}`;
}

/** @param {string} name */
export function field(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name) ?? "";
}

/** The present address with some fields changed. @param {Fields} changes */
export function changed(changes) {
  const fields = new URLSearchParams(location.hash.slice(1));
  // The page's own links keep the time that it shows.
  if (
    fields.get("at")?.startsWith("-") &&
    !Number.isNaN(chosenMs() ?? NaN) &&
    !("token" in changes)
  )
    fields.set("at", timeField(chosen.ms));
  for (const [name, value] of Object.entries(changes)) {
    if (value === "") fields.delete(name);
    else fields.set(name, String(value));
  }
  return `#${String(fields).replaceAll("%3A", ":")}`;
}

/** The address of something in the panel, beside the same list. @param {Fields} subject */
export function showing(subject) {
  return changed({ ...Object.fromEntries(PANEL.map((name) => [name, ""])), ...subject });
}

/** The address of a list, beside the same panel. @param {string} list */
export function listing(list, only = "") {
  return changed({ list, only, page: "" });
}

/** @param {Fields} subject */
export function isShown(subject) {
  return Object.entries(subject).every(([name, value]) => field(name) === String(value));
}

/** Tells one page of the panel from another, whatever time each shows. */
export function subjectKey() {
  return JSON.stringify(PANEL.slice(0, PANEL.indexOf("at")).map(field));
}

/** @param {number} ms */
export function timeField(ms) {
  return new Date(ms).toISOString().replace(".000", "");
}

/** A time such as `-4m` is read once, so that the page does not drift. */
let chosen = { address: "", ms: NaN };

/** Each link that is followed counts from its own moment. */
export function forgetChosenTime() {
  chosen = { address: "", ms: NaN };
}

/** The time that the operator chose, if any; NaN if it cannot be read. */
export function chosenMs() {
  // In an address, an offset's plus stands for a space.
  const text = field("at").replace(/(?<=\d\d:[\d:.]+) (?=\d\d:\d\d$)/, "+");
  // A redraw can come between a change of the address and its event.
  if (location.hash !== chosen.address) chosen = { address: location.hash, ms: parseTime(text) };
  return text && text !== "now" ? chosen.ms : undefined;
}

/** Counted from 0. @param {string} name */
export function pageIn(name) {
  return Math.max(0, (parseInt(field(name)) || 1) - 1);
}

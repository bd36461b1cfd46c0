// Events as rows.

import { timeField } from "./address.js";
import { badge } from "./parts.js";
import { h } from "./preact.js";
import { clock } from "./time.js";
import { figure, position } from "./words.js";

/** @import { Row } from "./parts.js" */
/** @import { Event, Piece } from "./types.js" */

/** The types of event that are no action, and show only where an agent was. */
const OF_PRESENCE = ["position", "off", "blind", "late"];

/** @param {Piece[]} pieces */
function amountOf(pieces) {
  return pieces.reduce((sum, { event }) => sum + (event.amount ?? 0), 0);
}

/** Each agent's pieces, the largest share first. @param {Piece[]} pieces */
export function sharesOf(pieces) {
  return [...Map.groupBy(pieces, ({ event }) => event.agent).values()]
    .map((share) => ({ share, amount: amountOf(share) }))
    .sort((a, b) => b.amount - a.amount || a.share[0].event.t - b.share[0].event.t)
    .map(({ share }) => share);
}

/** One agent's part in a Violation. @param {Piece[]} pieces @param {number} i @returns {Row} */
export function shareRow(pieces, i) {
  const [{ squad, event: first }] = pieces;
  const last = pieces[pieces.length - 1].event;
  const offending = pieces.find((piece) => piece.offending)?.event;
  const kinds = [...new Set(pieces.flatMap(({ event }) => event.kind ?? []))];
  const types = [...new Set(pieces.map(({ event }) => event.type))];
  const only = (/** @type {string} */ type) => pieces.every(({ event }) => event.type === type);
  let what = "was there";
  if (offending) what = `broke its limit: ${eventWords(offending)}`;
  else if (only("collect")) what = `collected ${kinds.join(", ")}`;
  else if (only("emit")) what = `emitted ${figure(amountOf(pieces))}`;
  else if (!types.some((type) => OF_PRESENCE.includes(type))) what = `logged ${types.join(", ")}`;
  const shown = offending ?? first;
  const when =
    offending || last === first
      ? `, event ${shown.seq}`
      : ` to ${clock(last.t, true)}, events ${first.seq} to ${last.seq}`;
  return {
    key: first.agent,
    title: [h("b", null, `${i + 1}. ${first.agent}`), ` of ${squad} ${what}`],
    text: `${clock(shown.t, true)}${when}; ${position(shown)}`,
    subject: { agent: first.agent, at: timeField(shown.t) },
  };
}

/** @param {Event} event */
function eventWords({ type, kind, site, amount, until }) {
  if (type === "collect") return `collected ${kind}${site ? ` at ${site}` : ""}`;
  if (type === "emit") return `emitted ${figure(amount ?? 0)}`;
  return until ? `${type} until ${clock(until)}` : type;
}

/** @param {Event} event @returns {Row} */
export function eventRow(event) {
  return {
    key: String(event.seq),
    title: [event.type === "blind" && badge("risk", "Doubt"), eventWords(event)],
    text: `${clock(event.t, true)}, event ${event.seq}; ${position(event)}`,
  };
}

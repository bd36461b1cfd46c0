// Finds places, agents, squads and rules by any part of their names.

import { LIMITS } from "./board.js";
import { ruleNames } from "./header.js";
import { placeRow } from "./places.js";
import { h } from "./preact.js";
import { pagedRows } from "./rows.js";
import { byName, counted } from "./words.js";

/** @import { Row } from "./parts.js" */
/** @import { Present } from "./present.js" */

/** @typedef {{name: string, folded: string, row: (now: Present) => Row}} Entry */

/** Sorting every name is slow in a large fleet. @type {WeakMap<object, Entry[]>} */
const indexes = new WeakMap();

/** Case and accents do not count. @param {string} name */
function fold(name) {
  return name
    .normalize("NFKD")
    .replace(/\p{Mn}/gu, "")
    .toLowerCase();
}

/** @param {Present} now @returns {Entry[]} */
function indexOf(now) {
  const { agents } = now.mission;
  const places = [...now.board.places.values()].filter(({ rule }) => rule !== LIMITS);
  /** @param {string} kind @param {string} name @param {string} text */
  const plain = (kind, name, text) => ({
    name,
    row: () => ({ key: `${kind} ${name}`, title: [name], text, subject: { [kind]: name } }),
  });
  return [
    ...places.map((place) => ({
      name: place.place,
      row: (/** @type {Present} */ later) => placeRow(later, place),
    })),
    ...agents.map(({ agent, squad, region }) =>
      plain("agent", agent, `agent of ${squad}, ${region}`),
    ),
    ...[...Map.groupBy(agents, ({ squad }) => squad)].map(([squad, members]) =>
      plain("squad", squad, `squad of ${counted(members.length, "agent")}`),
    ),
    ...ruleNames(now).map((rule) => plain("rule", rule, "rule")),
  ]
    .map((entry) => ({ ...entry, folded: fold(entry.name) }))
    .sort((a, b) => byName(a.name, b.name));
}

/** @param {Present} now @param {string} text */
export function searchPage(now, text) {
  const index = indexes.get(now.board) ?? indexOf(now);
  indexes.set(now.board, index);
  const wanted = fold(text.trim());
  const rank = (/** @type {Entry} */ { folded }) =>
    +(folded !== wanted) + +!folded.startsWith(wanted);
  const found = index
    .filter(({ folded }) => folded.includes(wanted))
    .sort((a, b) => rank(a) - rank(b));
  return [
    h("h2", null, `Names with “${text.trim()}”`),
    pagedRows(
      "found",
      found,
      (entry) => entry.row(now),
      "No place, agent or squad has such a name.",
    ),
  ];
}

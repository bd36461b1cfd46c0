// Finds places, agents, squads, rules and incidents by any part of what their rows say of them.

import { LIMITS } from "./board.js";
import { ruleNames } from "./header.js";
import { incidentRow } from "./incidents.js";
import { placeRow } from "./places.js";
import { h } from "./preact.js";
import { pagedRows } from "./rows.js";
import { byName, counted } from "./words.js";

/** @import { Row } from "./parts.js" */
/** @import { Present } from "./present.js" */

/** @typedef {{name: string, folded: string, shown: string, row: (now: Present) => Row}} Entry */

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
  const plain = (kind, name, text, shown = name) => ({
    name,
    shown,
    row: () => ({ key: `${kind} ${name}`, title: [name], text, subject: { [kind]: name } }),
  });
  return [
    ...places.map((place) => ({
      name: place.place,
      shown: `${place.rule} at ${place.place}`,
      row: (/** @type {Present} */ later) => placeRow(later, place),
    })),
    ...agents.map(({ agent, squad, region }) =>
      plain("agent", agent, `agent of ${squad}, ${region}`, `${agent} of ${squad}, ${region}`),
    ),
    ...[...Map.groupBy(agents, ({ squad }) => squad)].map(([squad, members]) =>
      plain(
        "squad",
        squad,
        `squad of ${counted(members.length, "agent")}, ${members[0].region}`,
        `${squad}, ${members[0].region}`,
      ),
    ),
    ...ruleNames(now).map((rule) => plain("rule", rule, "rule")),
  ]
    .map((entry) => ({ ...entry, folded: fold(entry.name), shown: fold(entry.shown) }))
    .sort((a, b) => byName(a.name, b.name));
}

/** A closed incident is in no list here, so a whole id is taken at its word. @param {Present} now @param {string} wanted */
function incidentRows(now, wanted) {
  const id = wanted.replace(/(-\d+)?(~.*)?$/, "");
  const open =
    /^[0-9a-f]{4,12}$/.test(id) && now.open.value?.filter((one) => one.id.startsWith(id));
  if (open && open.length) return open.map(incidentRow);
  return /^[0-9a-f]{12}$/.test(id)
    ? [{ key: id, title: [`Incident ${id}`], text: "", subject: { incident: id } }]
    : [];
}

/** @param {Present} now @param {string} text */
export function searchPage(now, text) {
  const index = indexes.get(now.board) ?? indexOf(now);
  indexes.set(now.board, index);
  const wanted = fold(text.trim());
  const rank = (/** @type {Entry} */ { folded, shown }) =>
    +(folded !== wanted && shown !== wanted) +
    +!folded.startsWith(wanted) +
    +!folded.includes(wanted);
  const found = index
    .filter(({ shown }) => shown.includes(wanted))
    .sort((a, b) => rank(a) - rank(b));
  return [
    h("h2", null, `Names with “${text.trim()}”`),
    pagedRows(
      "found",
      [...found.map(({ row }) => row), ...incidentRows(now, wanted).map((row) => () => row)],
      (row) => row(now),
      "No place, agent, squad or incident has such a name.",
    ),
  ];
}

// The lists beside the map: what is open, what is Unknown, whom to chase, and the nodes.

import { changed, field, listing, pageIn } from "./address.js";
import { AGENT_STATES, agentRow, chaseGroups } from "./agents.js";
import { ask } from "./api.js";
import { KINDS, incidentRow } from "./incidents.js";
import { faultyNodes, nodeRows } from "./nodes.js";
import { pager, unavailable } from "./parts.js";
import { placeRow, unknownPlaces } from "./places.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { SteadyRows } from "./rows.js";
import { nodeLink } from "./signin.js";
import { clock } from "./time.js";
import { figure } from "./words.js";

/** @import { ComponentChildren as Content } from "./preact.js" */
/** @import { Row } from "./parts.js" */
/** @import { Answer } from "./poll.js" */
/** @import { Present } from "./present.js" */
/** @import { Cluster } from "./types.js" */

const ROWS = 50;

/**
 * @typedef {object} Sheet one page of a list
 * @property {Row[]} rows
 * @property {number} [total] absent until the list is known
 * @property {string} empty what an empty list says, if it is live
 * @property {Content} [problem] why it is not live
 * @property {Record<string, string>} [filters] the choices of the field `only`
 * @property {Content} [note]
 */

/** @typedef {{now: Present, first: number, only: string, cluster?: Cluster}} Wanted */

/**
 * @template T
 * @param {T[] | undefined} items
 * @param {number} first
 * @param {(item: T) => Row} toRow
 */
function slice(items, first, toRow) {
  return { rows: items?.slice(first, first + ROWS).map(toRow) ?? [], total: items?.length };
}

/** @param {Answer<unknown>} source */
function problemOf(source) {
  return source.problem && unavailable(source);
}

/** A list that the node pages. @param {string} route @param {Record<string, string | number>} query */
function served(route, query) {
  return poll([route, query], {
    load: () => ask(route, { ...query, limit: ROWS }),
    pauseMs: () => 5000,
  });
}

/** @param {Wanted} wanted @returns {Sheet} */
function incidents({ now, first, only }) {
  const filters = {
    "": "To attend to",
    new: "Not acknowledged",
    ...KINDS,
    all: "All, also closed",
  };
  if (only === "all") {
    const all = served("incidents", { offset: first });
    const rows = all.value?.incidents.map(incidentRow) ?? [];
    return { rows, total: all.value?.total, empty: "None.", problem: problemOf(all), filters };
  }
  const chosen = now.open.value?.filter(({ kind, acknowledged }) =>
    only === "new" ? !acknowledged : !only || kind === only,
  );
  const empty = only ? "None of these needs attention." : "None needs attention.";
  return { ...slice(chosen, first, incidentRow), empty, problem: problemOf(now.open), filters };
}

/** @param {Wanted} wanted @returns {Sheet} */
function unknowns({ now, first }) {
  const { board } = now;
  const places = board.heardAt
    ? [...unknownPlaces(now), ...now.placesThatAre("unavailable")]
    : undefined;
  return {
    ...slice(places, first, (place) => placeRow(now, place)),
    empty: "No place is Unknown.",
    problem: problemOf({ problem: board.problem, answeredAt: board.heardAt }),
    note: "At risk: what is missing could break the rule.",
  };
}

/** @param {Wanted} wanted @returns {Sheet} */
function chase({ now, first }) {
  const { value } = now.status;
  return {
    ...slice(value && chaseGroups(value), first, (row) => row),
    empty: "Nobody is awaited. Lost evidence is under Incidents.",
    problem: problemOf(now.status),
    note: "Those that block the most come first.",
  };
}

/** @param {Wanted} wanted @returns {Sheet} */
function warnings({ now, first }) {
  const nearest = now.situation.value?.warnings.toSorted(
    (a, b) => b.used / b.breaks_at - a.used / a.breaks_at,
  );
  return {
    ...slice(nearest, first, ({ rule, place, used, breaks_at, lacks, since }) => ({
      key: `${rule} ${place}`,
      title: [`${rule} at ${place}`],
      text:
        (lacks?.length
          ? `lacks only ${lacks.join(" or ")}`
          : `at ${figure(used)}, and breaks at ${figure(breaks_at)}`) +
        (since ? `, since ${clock(since)}` : ""),
      subject: { rule, place },
    })),
    empty: "No place is near its limit.",
    problem: problemOf(now.situation),
    note: "These are warnings, not verdicts.",
  };
}

/** @param {Wanted} wanted @returns {Sheet} */
function rollCall({ now, first, only }) {
  const state =
    only === "all" ? Object.keys(AGENT_STATES).join() : only || "unavailable,never_heard,late";
  const roll = served("agents", { state, offset: first });
  const states = Object.entries(AGENT_STATES).map(([name, word]) => [
    name,
    roll.value ? `${word} (${figure(roll.value.states[name] ?? 0)})` : word,
  ]);
  return {
    rows: roll.value?.agents.map(agentRow) ?? [],
    total: roll.value?.total,
    empty: only ? "None." : "Every agent has been heard, and none is late.",
    problem: problemOf({ ...roll, problem: roll.problem || now.board.problem }),
    filters: { "": "Never heard or late", ...Object.fromEntries(states), all: "All agents" },
  };
}

/** @param {Wanted} wanted @returns {Sheet} */
function nodes({ now, first, cluster }) {
  const { value } = now.health;
  return {
    ...slice(value && nodeRows(value, cluster?.node), first, (row) => row),
    empty: "",
    problem: problemOf({ ...now.health, problem: now.health.problem || now.board.problem }),
    note: cluster?.nodes.filter(({ node }) => node !== cluster.node).map((one) => nodeLink(one)),
  };
}

/**
 * @typedef {object} List
 * @property {string} title
 * @property {(wanted: Wanted) => Sheet} sheet
 * @property {(now: Present) => number | undefined} count undefined unless it is known now
 */

/** @type {Record<string, List>} */
const LISTS = {
  incidents: { title: "Incidents", sheet: incidents, count: (now) => now.open.fresh?.length },
  unknown: {
    title: "Unknown",
    sheet: unknowns,
    count: (now) => (now.board.live ? unknownPlaces(now).length : undefined),
  },
  chase: { title: "To chase", sheet: chase, count: (now) => now.status.fresh?.blockers_total },
  near: {
    title: "Near limit",
    sheet: warnings,
    count: (now) => now.situation.fresh?.warnings.length,
  },
  roll: { title: "Roll call", sheet: rollCall, count: (now) => now.situation.fresh?.late.length },
  nodes: {
    title: "Node faults",
    sheet: nodes,
    count: (now) =>
      now.board.live && now.health.fresh ? faultyNodes(now.health.fresh).length : undefined,
  },
};

/** @param {Present} now @param {Cluster | undefined} cluster */
export function lists(now, cluster) {
  const name = Object.hasOwn(LISTS, field("list")) ? field("list") : "incidents";
  const [page, only] = [pageIn("page"), field("only")];
  const sheet = LISTS[name].sheet({ now, first: page * ROWS, only, cluster });
  const { rows, total, filters } = sheet;
  const partial = name !== "nodes" && problemOf({ problem: now.partial, answeredAt: 0 });
  const problem = sheet.problem || partial;
  const known = total === undefined ? "Loading…" : total ? "This page is empty now." : sheet.empty;
  return [
    h(
      "nav",
      { class: "tabs", "aria-label": "Lists" },
      Object.entries(LISTS).map(([list, { title, count }]) => {
        const number = count(now);
        return h(
          "a",
          { href: listing(list), "aria-current": list === name },
          h(
            "b",
            { class: number ? "" : "none" },
            number === undefined
              ? "?"
              : figure(number) + (now.partial && list !== "nodes" ? "+" : ""),
          ),
          title,
        );
      }),
    ),
    h("div", { class: "tools" }, filters ? filter(name, filters, only) : sheet.note),
    h(
      "div",
      { id: "list", class: sheet.problem ? "stale" : "" },
      problem || null,
      h(SteadyRows, { key: `${name} ${only} ${page}`, rows, empty: problem ? "" : known }),
    ),
    Boolean(total || page) &&
      pager(page, ROWS, total ?? 0, (to) => changed({ page: to ? to + 1 : "" })),
  ];
}

/** @param {string} list @param {Record<string, string>} choices @param {string} chosen */
function filter(list, choices, chosen) {
  const onChange = (/** @type {Event} */ { target }) =>
    (location.hash = listing(list, /** @type {HTMLSelectElement} */ (target).value));
  return h(
    "select",
    { key: list, "aria-label": "Show", value: chosen, onChange },
    Object.entries(choices).map(([value, text]) => h("option", { value }, text)),
  );
}

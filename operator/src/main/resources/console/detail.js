// The panel that explains one incident, place or group of blockers.

import { ask, stream } from "./api.js";
import { keyOf, stateOf } from "./board.js";
import { causeWords, incidentBadge } from "./lists.js";
import { WORDS, age, badge, clock, counted, element, part, row } from "./page.js";

/** @import { Board } from "./board.js" */
/** @import { FleetMap } from "./map.js" */
/** @import { Agent, Blocker, Explanation, Incident, Piece, Status, Verdict } from "./types.js" */

const TIMELINE_WINDOWS = 30;
const MARKER_DUE_MS = 1000;
const MOST_PAGES = 10;
const MOST_ROWS = 300;

export class Detail {
  /** Counts the operator's choices, so that a slow answer cannot replace a later one. */
  choice = 0;
  /** @type {Map<string, Agent>} */
  agents = new Map();

  /** @param {Board} board @param {FleetMap} map */
  constructor(board, map) {
    this.board = board;
    this.map = map;
  }

  /** @param {string} id */
  showIncident(id) {
    history.replaceState(null, "", `#incident=${encodeURIComponent(id)}`);
    this.present(async () => {
      /** @type {Incident} */
      const incident = (await ask("incidents", { id })).incidents[0];
      const head = [
        row(
          [incidentBadge(incident), incident.summary],
          `found ${clock(incident.found, true)}; incident ${id}`,
        ),
        this.acknowledgement(incident),
      ];
      if (incident.rule && incident.place)
        return [
          ...head,
          ...(await this.verdict(incident.rule, incident.place, Date.parse(incident.from))),
        ];
      /** @type {Status} */
      const { blockers } = await ask("cluster");
      return [
        ...head,
        ...this.blockers(blockers.filter((blocker) => blocker.squad === incident.squad)),
      ];
    });
  }

  /** By default its Violation or its latest Unknown. @param {string} rule @param {string} place @param {number} [atMs] */
  showPlace(rule, place, atMs) {
    const held = this.board.places.get(keyOf(rule, place));
    const unknownMs = held?.unknown ? Date.parse(held.unknown.to) : this.board.dueMs;
    const endMs = held && this.board.stateOf(held) === "violation" ? held.violatedMs : unknownMs;
    this.present(() =>
      this.verdict(rule, place, atMs ?? Math.max(this.board.mission.starts_ms, endMs - 1)),
    );
  }

  /** @param {string} title @param {Blocker[]} blockers */
  showBlockers(title, blockers) {
    this.present(async () => [element("h3", {}, title), ...this.blockers(blockers)]);
  }

  /** @param {() => Promise<HTMLElement[]>} content */
  async present(content) {
    const choice = ++this.choice;
    const children = await content().catch((failure) => [
      row([badge("unavailable"), failure.message], ""),
    ]);
    if (choice === this.choice) part("detail").replaceChildren(...children);
  }

  /** @param {Blocker[]} blockers */
  blockers(blockers) {
    this.map.show(
      "",
      blockers.map(({ agent }) => ({ ...this.agents.get(agent), label: agent })),
    );
    return blockers
      .slice(0, MOST_ROWS)
      .map(({ agent, places, missing: [first] }, i) =>
        row(
          [element("b", {}, `${i + 1}. ${agent}`), ` blocks ${counted(places, "place")}`],
          `${causeWords(first.cause)}; sealed through ${clock(first.since)}, ${age(this.board.nowMs - Date.parse(first.since))} ago`,
        ),
      );
  }

  /** @param {Incident} incident */
  acknowledgement({ id, acknowledged }) {
    if (acknowledged)
      return row(
        [`Acknowledged by ${acknowledged.who} at ${clock(acknowledged.at)}`],
        acknowledged.note,
      );
    const who = element("input", { placeholder: "Your name", required: true });
    const note = element("input", {
      placeholder: "Note",
      required: true,
      oninput: () => note.setCustomValidity(""),
    });
    const form = element("form", {}, who, note, element("button", {}, "Acknowledge"));
    form.onsubmit = (submitted) => {
      submitted.preventDefault();
      ask("admin/acknowledge", {}, { incident: id, who: who.value, reason: note.value }).then(
        () => this.showIncident(id),
        (failure) => {
          note.setCustomValidity(failure.message);
          note.reportValidity();
        },
      );
    };
    return form;
  }

  /** @param {string} rule @param {string} place @param {number} atMs */
  async verdict(rule, place, atMs) {
    /** @type {Explanation} */
    const why = await ask("explain", { rule, place, at: atMs, limit: 5000 });
    const { verdict, blockers, events } = why;
    for (let page = 1; events && why.next_offset && page < MOST_PAGES; page++) {
      const more = await ask("explain", {
        rule,
        place,
        at: atMs,
        limit: 5000,
        offset: why.next_offset,
      });
      events.push(...more.events);
      why.next_offset = more.next_offset;
    }
    const onTime = (/** @type {Agent & {cause: string}} */ { cause, sealed_ms }) =>
      cause === "silent" &&
      sealed_ms + this.board.mission.window_ms + MARKER_DUE_MS > this.board.nowMs;
    const shares = [...Map.groupBy(events ?? [], (piece) => piece.event.agent).values()].sort(
      (a, b) => amountOf(b) - amountOf(a) || a[0].event.t - b[0].event.t,
    );
    this.map.show(
      keyOf(rule, place),
      events
        ? shares.map(([{ event }]) => ({ ...event, label: `${event.agent} ${event.kind ?? ""}` }))
        : blockers.map((blocker) => ({ ...blocker, label: blocker.agent })),
    );
    return [
      element("h3", {}, `${rule} at ${place}`),
      row(
        [badge(stateOf(verdict)), `${clock(verdict.from)} to ${clock(verdict.to)}`],
        `evidence ${verdict.evidence}${verdict.broke ? `; broke ${verdict.broke}` : ""}`,
      ),
      ...(await this.timeline(rule, place, atMs)),
      ...section(
        events
          ? `Its pieces, from ${counted(shares.length, "agent")}${why.next_offset ? " and more (jigsaw explain lists all)" : ""}`
          : "",
        shares.map(shareRow),
      ),
      ...section(
        verdict.answer === "violation" ? "Still awaited" : "Whom to chase",
        blockers.map((blocker, i) =>
          row(
            [
              element("b", {}, `${events ? "" : `${i + 1}. `}${blocker.agent}`),
              ` of ${blocker.squad}, ${onTime(blocker) ? "its marker is not due yet" : causeWords(blocker.cause)}`,
            ],
            `${blocker.why}. Events ${blocker.first} to ${blocker.last ?? "the end"}`,
          ),
        ),
      ),
      ...(why.agents
        ? [element("h2", {}, `${counted(why.sealed ?? 0, "agent")} sealed, ${why.excused} excused`)]
        : []),
      ...(why.agents ?? [])
        .filter((agent) => agent.excused)
        .slice(0, MOST_ROWS)
        .map((agent) => row([`${agent.agent} of ${agent.squad}`], agent.why)),
    ];
  }

  /** @param {string} rule @param {string} place @param {number} atMs */
  async timeline(rule, place, atMs) {
    if (rule === "limits") return [];
    const { window_ms: window, starts_ms: starts, ends_ms: ends } = this.board.mission;
    const endOf = (/** @type {number} */ ms) => (Math.floor(ms / window) + 1) * window;
    const to = Math.min(
      ends,
      endOf(this.board.nowMs),
      endOf(atMs) + (TIMELINE_WINDOWS / 2) * window,
    );
    const from = Math.max(starts, to - TIMELINE_WINDOWS * window);
    /** @type {HTMLElement[]} */
    const cells = [];
    // A place that a change added or removed has fewer windows than were asked for.
    let [first, last] = [to, from];
    await stream("verdicts", { rule, place, from, to }, (/** @type {Verdict} */ run) => {
      [first, last] = [Math.min(first, Date.parse(run.from)), Math.max(last, Date.parse(run.to))];
      for (let ms = Date.parse(run.from); ms < Date.parse(run.to); ms += window) {
        const state = stateOf(run);
        const title = `${clock(ms)} ${WORDS[state]}`;
        const className = `state ${state}${endOf(atMs) === ms + window ? " chosen" : ""}`;
        cells.push(
          element(
            "button",
            { className, title, ariaLabel: title, onclick: () => this.showPlace(rule, place, ms) },
            WORDS[state][0],
          ),
        );
      }
    });
    return [
      element("h2", {}, "Windows"),
      element("div", { className: "timeline" }, ...cells),
      element(
        "small",
        { className: "ends" },
        element("span", {}, clock(Math.min(first, last))),
        element("span", {}, clock(Math.max(first, last))),
      ),
    ];
  }
}

/** @param {string} title @param {HTMLElement[]} rows */
function section(title, rows) {
  const more = rows.length > MOST_ROWS ? [row([`and ${rows.length - MOST_ROWS} more`], "")] : [];
  return rows.length ? [element("h2", {}, title), ...rows.slice(0, MOST_ROWS), ...more] : [];
}

/** @param {Piece[]} pieces */
function amountOf(pieces) {
  return pieces.reduce((sum, piece) => sum + (piece.event.amount ?? 0), 0);
}

/** One agent's part in a Violation. @param {Piece[]} pieces @param {number} i */
function shareRow(pieces, i) {
  const [{ squad, event: first }] = pieces;
  const last = pieces[pieces.length - 1].event;
  const kinds = [...new Set(pieces.flatMap((piece) => piece.event.kind ?? []))];
  const onlyEmits = pieces.every((piece) => piece.event.type === "emit");
  const what = pieces.every((piece) => piece.event.type === "collect")
    ? `collected ${kinds.join(", ")}`
    : onlyEmits
      ? `emitted ${amountOf(pieces).toLocaleString("en")}`
      : "was there";
  const when =
    clock(first.t, true) +
    (last === first
      ? `, event ${first.seq}`
      : ` to ${clock(last.t, true)}, events ${first.seq} to ${last.seq}`);
  const where =
    first.lat === undefined ? "no fix" : `${first.lat.toFixed(5)}, ${first.lon?.toFixed(5)}`;
  return row(
    [element("b", {}, `${i + 1}. ${first.agent}`), ` of ${squad} ${what}`],
    `${when}; ${where}`,
  );
}

// The page of one agent: how it is now, what it blocks, and what it did at any time.

import { agentBadge } from "./agents.js";
import { ask, records } from "./api.js";
import { LIMITS, keyOf } from "./board.js";
import { eventRow } from "./events.js";
import { history } from "./history.js";
import { incidentsOf } from "./incidents.js";
import { answered, badge, facts, hint, link, section } from "./parts.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { pagedRows } from "./rows.js";
import { stintOrders, stoodDown } from "./stints.js";
import { age, ago, clock, nowMs, period } from "./time.js";
import { verdictAt } from "./verdict.js";
import { causeWords, counted, figure, position, someOf } from "./words.js";

/** @import { Present } from "./present.js" */
/** @import { AgentNow, Event, Page, Verdict } from "./types.js" */

/** Of a longer window, only this much around the chosen time is read. */
const MOST_EVENTS_MS = 60_000;

/** A node keeps a jammed link for far longer than an agent leaves a working one unused. */
const QUIET_MS = 8000;

/** @param {Present} now @param {string} name @param {number} [chosenMs] @returns {Page} */
export function agentPage(now, name, chosenMs) {
  const title = h("h2", null, `Agent ${name}`);
  if (!now.mission.agents.some(({ agent }) => agent === name))
    return { content: [title, hint("The roster has no such agent.")] };
  const found = poll(["agent", name], {
    load: async () => /** @type {AgentNow} */ (await ask("agent", { name })),
    pauseMs: () => 3000,
  });
  const past = chosenMs ? windowOf(now, name, chosenMs) : undefined;
  const state = answered({ ...found, problem: found.problem || now.board.problem }, (agent) =>
    view(now, agent),
  );
  const blocks = found.value?.blocks_total ? blocksOf(now, found.value) : null;
  return {
    content: [
      title,
      state,
      history(now, { rollup: "agent", name }, chosenMs ?? now.board.dueMs - 1),
      past?.content ?? hint("Choose a window to see its events."),
      blocks,
      incidentsOf({ agent: name }),
      stintOrders({ agents: [name] }),
    ],
    focus: past ? past.focus : found.value && { points: [found.value] },
  };
}

/** @param {Present} now @param {AgentNow} agent */
function view(now, agent) {
  const { squad, last_contact_ms: contactMs, clock_offset_ms: offsetMs, fix_ms, state } = agent;
  const broken = now.states.has(keyOf(LIMITS, agent.agent));
  const skew = (/** @type {number} */ ms) =>
    `${Math.abs(ms) < 10_000 ? `${figure(Math.abs(ms))} ms` : age(Math.abs(ms))} ${ms < 0 ? "behind" : "ahead"}`;
  const quiet = agent.now_ms - (contactMs ?? 0) > QUIET_MS;
  const heard = state !== "never_heard";
  const silence =
    state === "unavailable" ? "not known" : heard ? "not since its nodes started" : "never";
  return [
    h("p", null, agentBadge(agent), broken && badge("violation", "Beyond its limits")),
    facts([
      ["Squad", [link({ squad }, squad), `, ${agent.region}`]],
      ["Stood down", stoodDown(agent)],
      ["Link", agent.connected ? (quiet ? "open, but silent" : "connected") : "not connected"],
      ["Signed by", agent.gateway && `the gateway ${agent.gateway}`],
      ["Last contact", contactMs ? ago(contactMs) : silence],
      [
        "Sealed through",
        heard &&
          state !== "unavailable" &&
          (agent.sealed_ms > nowMs() ? clock(agent.sealed_ms) : ago(agent.sealed_ms)),
      ],
      [
        heard ? "Last sealed fix" : "Roster position",
        state !== "unavailable" && position(agent) + (fix_ms ? ` at ${clock(fix_ms)}` : ""),
      ],
      ["Clock", offsetMs !== null && skew(offsetMs)],
      ["Limits", `${agent.max_speed} m/s; collects ${agent.kinds.join(", ") || "nothing"}`],
      ["Missing", state === "late" && someOf(agent.missing.map(({ cause }) => causeWords(cause)))],
      ["Refused for", someOf(agent.problems.map(({ cause }) => causeWords(cause)))],
      [
        state === "lost" ? "Leaves in doubt" : "Blocks",
        counted(agent.blocks_total, "place") + (agent.places_at_least ? " or more" : ""),
      ],
    ]),
  ];
}

/** @param {Present} now @param {AgentNow} agent */
function blocksOf(now, { blocks, blocks_total: total }) {
  return section(
    "What it blocks",
    total > blocks.length && hint(`The first ${blocks.length} of ${figure(total)} are listed.`),
    pagedRows("blocks", blocks, ({ rule, place, from, evidence }) => {
      const key = keyOf(rule, place);
      const state = now.states.get(key);
      return {
        key,
        title: [state && badge(state), `${rule} at ${place}`],
        text: `from ${clock(from)}${evidence === "lost" ? ", evidence lost" : ""}`,
        subject: { rule, place },
      };
    }),
  );
}

/** Its events in one window, and the limit that it broke there, if any. @returns {Page} */
function windowOf(
  /** @type {Present} */ now,
  /** @type {string} */ name,
  /** @type {number} */ atMs,
) {
  const stepMs = Math.min(now.mission.window_ms, MOST_EVENTS_MS);
  const beginsMs = atMs - (atMs % now.mission.window_ms);
  const from = atMs - ((atMs - beginsMs) % stepMs);
  const to = Math.min(from + stepMs, beginsMs + now.mission.window_ms);
  const found = poll(["events", name, from], {
    async load() {
      const sealed = (now.agent(name)?.sealed_ms ?? 0) >= to;
      /** @type {Event[]} */
      const lines = await records("evidence", { agent: name, from, to });
      /** @type {Verdict[]} */
      const broken = await records("verdicts", { rule: LIMITS, place: name, from, to });
      const events = lines.filter((line) => line.seq);
      const violated = broken.some(({ answer }) => answer === "violation");
      return { sealed, events, expired: events.length < lines.length, violated };
    },
    pauseMs: ({ sealed }) => (sealed ? 60_000 : 4000),
    changedBy: ({ rule, place }) => rule === LIMITS && place === name,
  });
  const breach = found.value?.violated ? verdictAt(now, LIMITS, name, atMs) : undefined;
  const track = found.value?.events;
  return {
    content: [
      breach && section("Its limits", breach.content),
      section(
        `Its events, ${period(from, to)}`,
        answered(found, ({ events, sealed, expired }) => [
          !sealed && hint("It is not sealed through this time, so events may be missing."),
          expired && hint("Some of its events have expired."),
          pagedRows("events", events, eventRow, "None has been received."),
        ]),
      ),
    ],
    focus: breach ? breach.focus : track && { points: track.slice(-1), track },
  };
}

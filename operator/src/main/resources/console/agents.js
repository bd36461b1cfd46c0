// Agents as rows.

import { badge, section } from "./parts.js";
import { pagedRows } from "./rows.js";
import { stoodDown } from "./stints.js";
import { age, clock, nowMs } from "./time.js";
import { causeWords, counted } from "./words.js";

/** @import { Row } from "./parts.js" */
/** @import { Present } from "./present.js" */
/** @import { Blocker, Roll, Status } from "./types.js" */

/** Worst first. @type {Record<string, string>} */
export const AGENT_STATES = {
  never_heard: "Never heard",
  late: "Late",
  unavailable: "Unavailable",
  lost: "Lost",
  on_time: "On time",
  off: "Off",
  stood_down: "Stood down",
  retired: "Retired",
};

/** @param {Roll} agent */
export function agentBadge({ state }) {
  const look = ["never_heard", "late"].includes(state)
    ? "risk"
    : state === "on_time"
      ? "clear"
      : state === "unavailable"
        ? state
        : "over";
  return badge(look, AGENT_STATES[state] ?? state);
}

/** @param {Roll} agent @returns {Row} */
export function agentRow(agent) {
  const { agent: name, squad, state, last_contact_ms: contactMs, sealed_ms } = agent;
  const stint = stoodDown(agent);
  const heard = contactMs ? `heard ${age(nowMs() - contactMs)} ago, ` : "";
  return {
    key: name,
    title: [agentBadge(agent), `${name} of ${squad}`],
    text: ["never_heard", "unavailable"].includes(state)
      ? agent.region
      : `${heard}sealed through ${clock(sealed_ms)}${stint ? `, stood down ${stint}` : ""}`,
    subject: { agent: name },
  };
}

/** Those for whom `limits` is Unknown. @param {Present} now */
export function lateAgents(now) {
  const late = now.situation.value?.late ?? [];
  return (
    late.length > 0 &&
    section(
      "Agents that it waits for",
      pagedRows("late", late, ({ agent, squad, sealed_ms }) => ({
        key: agent,
        title: [badge("unknown"), `${agent} of ${squad}`],
        text: `sealed through ${clock(sealed_ms)}`,
        subject: { agent },
      })),
    )
  );
}

/** The blockers by squad and cause, those that block the most first. @param {Status} status */
export function chaseGroups({ blockers, problems, short_of_copies: short }) {
  const refused = new Map(problems.map(({ agent, cause }) => [agent, cause]));
  const unheard = new Set(short.filter(({ copies }) => copies < 2).map(({ squad }) => squad));
  const causeOf = (/** @type {Blocker} */ { agent, squad, missing }) => {
    const cause = missing[0]?.cause ?? "silent";
    if (cause !== "silent") return causeWords(cause);
    return unheard.has(squad) ? "its nodes are down" : causeWords(refused.get(agent) ?? cause);
  };
  const blocked = (/** @type {Blocker[]} */ group) =>
    group.reduce((sum, { places }) => sum + places, 0);
  return [...Map.groupBy(blockers, (blocker) => `${blocker.squad}: ${causeOf(blocker)}`)]
    .sort(([, a], [, b]) => blocked(b) - blocked(a))
    .map(([key, group]) => {
      const [{ agent, squad, places, places_at_least }] = group;
      const others = group.length > 1 ? `${counted(group.length, "agent")}; ` : "";
      /** @type {Row} */
      const row = {
        key,
        title: [key],
        text: `${others}${agent} blocks ${counted(places, "place")}${places_at_least ? " or more" : ""}`,
        subject: others ? { squad } : { agent },
      };
      return row;
    });
}

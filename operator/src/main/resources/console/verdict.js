// One verdict, with the events that prove it or the agents that it waits for.

import { ask } from "./api.js";
import { LIMITS, SHARD_AWAY, keyOf } from "./board.js";
import { shareRow, sharesOf } from "./events.js";
import { answered, badge, hint, link, section } from "./parts.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { pagedRows } from "./rows.js";
import { clock, nowMs, period } from "./time.js";
import { causeWords, counted, figure, sentence, someOf, stateOf } from "./words.js";

/** @import { Row } from "./parts.js" */
/** @import { Present } from "./present.js" */
/** @import { Explanation, Page } from "./types.js" */

const EVENTS_A_PAGE = 5000;
const MOST_PAGES = 10;

/** A Clear lists every agent, those that it excuses first. */
const MOST_EXCUSED = 200;

/** No link can deliver evidence that is missing for one of these causes. */
const FOR_GOOD = [
  "blind",
  "no_fix",
  "declared_lost",
  "expired",
  "too_close",
  "unknown_action",
  "region_clock",
];

/**
 * @param {Present} now @param {string} rule @param {string} place @param {number} atMs
 */
async function explain({ board }, rule, place, atMs) {
  const askedMs = nowMs();
  const query = { rule, place, at: atMs };
  /** @type {Explanation} */
  const why = await ask("explain", { ...query, limit: MOST_EXCUSED });
  for (let page = 0; why.events && why.next_offset && page < MOST_PAGES; page++) {
    const more = await ask("explain", { ...query, limit: EVENTS_A_PAGE, offset: why.next_offset });
    why.events.push(...more.events);
    why.next_offset = more.next_offset;
  }
  const groups = Object.groupBy(why.blockers, (blocker) =>
    FOR_GOOD.includes(blocker.cause)
      ? "lost"
      : blocker.on_time || board.isOnTime(blocker, askedMs)
        ? "onTime"
        : "awaited",
  );
  const { lost = [], onTime = [], awaited = [] } = groups;
  return {
    ...why,
    shares: sharesOf(why.events ?? []),
    lost,
    onTime,
    awaited,
    dueMs: board.dueBy(askedMs),
  };
}

/** @typedef {Awaited<ReturnType<typeof explain>>} Explained */

/**
 * @param {Present} now
 * @param {string} rule
 * @param {string} place
 * @param {number} atMs
 * @param {boolean} moves whether the time follows the latest window
 * @returns {Page}
 */
export function verdictAt(now, rule, place, atMs, moves = false) {
  const holds = (/** @type {{from: string, to: string}} */ { from, to }) =>
    Date.parse(from) <= atMs && atMs < Date.parse(to);
  // Whoever was on time is late once another window is due.
  const isOutdated = (/** @type {Explained} */ last) =>
    last.onTime.length > 0 && last.dueMs < now.board.dueBy(nowMs());
  const why = poll(["explain", rule, place, moves || atMs], {
    load: () => explain(now, rule, place, atMs),
    // The feed does not tell of blockers that come and go.
    pauseMs: (last, { verdict } = last) =>
      moves && !holds(verdict)
        ? 500
        : (verdict.evidence ?? "incomplete") === "incomplete"
          ? isOutdated(last)
            ? 0
            : 4000
          : 60_000,
    changedBy: (record) => record.rule === rule && record.place === place && holds(record),
  });
  const { shares = [], awaited = [], lost = [] } = why.value ?? {};
  const points = shares.length
    ? shares.map((pieces) => (pieces.find((piece) => piece.offending) ?? pieces[0]).event)
    : [...awaited, ...lost];
  return {
    content: answered(
      {
        ...why,
        problem:
          why.problem ||
          now.board.problem ||
          (now.away.has(now.board.shardOf(rule, place)) && why.value?.verdict.answer !== "violation"
            ? SHARD_AWAY
            : ""),
      },
      view,
    ),
    focus: why.value && { place: rule === LIMITS ? undefined : keyOf(rule, place), points },
  };
}

/** @param {Explained} why */
function evidenceWords({ verdict: { answer, evidence, contradicted, broke }, lost }) {
  if (broke) return `It broke its limit: ${broke.replaceAll("_", " ")}.`;
  if (answer === "violation") return contradicted ? "Later evidence contradicts this verdict." : "";
  if (contradicted) return "It was published as Clear, and later events proved that wrong.";
  if (answer === "clear" && evidence === "lost")
    return "It was published as Clear. A late event may break it, and the evidence that would tell has expired.";
  if (answer === "clear") return "No relevant evidence is missing.";
  if (evidence !== "lost") return "It is decided once the missing evidence arrives.";
  if (lost.length > 0 && lost.every(({ cause }) => cause === "blind"))
    return "What is missing was never recorded. A sensor's own record can still show what was done: see jigsaw agent import.";
  return lost.every(({ cause }) => cause === "too_close")
    ? "Too close to call: the log keeps the rule, but within the tolerance of clocks and fixes it could have been broken."
    : "What is missing was never recorded, or was declared lost.";
}

/** @param {Explained} why */
function view(why) {
  const { verdict, shares, awaited, lost, onTime, measure, agents } = why;
  const cut = why.events && why.next_offset;
  const numbered = !shares.length;
  return [
    h("p", { id: "verdict" }, badge(stateOf(verdict)), period(verdict.from, verdict.to)),
    hint(evidenceWords(why)),
    measure && h("p", { class: "measure" }, sentence(measure.text)),
    why.contradicted_by?.map(({ place, from, broke = "" }) =>
      h(
        "p",
        null,
        link({ agent: place, at: from }, place),
        ` broke its limit: ${broke.replaceAll("_", " ")}.`,
      ),
    ),
    (why.expired?.length || why.evidence_expired) && hint("Some of its evidence has expired."),
    why.unavailable_events &&
      hint(
        `The events of ${someOf(why.unavailable_events.map(({ agent }) => agent))} are in a region that is away.`,
      ),
    shares.length > 0 &&
      section(
        `${verdict.answer === "clear" ? "What proved it wrong" : "Its evidence"}, from ${counted(shares.length, "agent")}`,
        cut && hint(`Only its first ${figure(cut)} events are read. jigsaw explain lists all.`),
        pagedRows("shares", shares, shareRow),
      ),
    awaited.length > 0 &&
      section(
        verdict.answer === "violation" ? "Still awaited" : "Whom to chase",
        pagedRows("awaited", awaited, (one, i) => blockerRow(one, numbered && i + 1)),
      ),
    lost.length > 0 &&
      section(
        "Nobody to chase for these",
        pagedRows("lost", lost, (one, i) => blockerRow(one, numbered && awaited.length + i + 1)),
      ),
    onTime.length > 0 &&
      hint(
        `${counted(new Set(onTime.map(({ agent }) => agent)).size, "agent")} on time: no marker for this window is due yet.`,
      ),
    agents &&
      section(
        `${counted(why.sealed ?? 0, "agent")} sealed, ${figure(why.excused ?? 0)} excused`,
        why.unavailable_shards.length > 0 &&
          hint("The agents of a shard that is unavailable are left out."),
        (why.excused ?? 0) > MOST_EXCUSED &&
          hint(`The first ${MOST_EXCUSED} are listed. jigsaw explain lists all.`),
        pagedRows(
          "excused",
          agents.filter(({ excused }) => excused),
          ({ agent, squad, why }) => ({
            key: agent,
            title: [`${agent} of ${squad}`],
            text: plainTimes(why),
            subject: { agent },
          }),
          "",
        ),
      ),
  ];
}

/** @param {string} text */
export function plainTimes(text) {
  return text.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, (time) => clock(time));
}

/** @param {Explained["lost"][number]} blocker @param {number | false} number @returns {Row} */
function blockerRow({ agent, squad, cause, why, first, last }, number) {
  const events =
    last === first ? `Event ${first}` : `Events from ${first}${last ? ` to ${last}` : ""}`;
  return {
    key: `${agent} ${cause} ${first}`,
    title: [
      h("b", null, number ? `${number}. ${agent}` : agent),
      ` of ${squad}, ${causeWords(cause)}`,
    ],
    text: `${sentence(plainTimes(why))} ${events}.`,
    subject: { agent },
  };
}

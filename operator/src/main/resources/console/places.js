// Places as rows, and the page of a rule.

import { Failure, ask } from "./api.js";
import { LIMITS, SHARD_AWAY, keyOf } from "./board.js";
import { ruleNow } from "./header.js";
import { answered, badge, facts, hint, section } from "./parts.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { pagedRows } from "./rows.js";
import { clock } from "./time.js";
import { STATES, causeWords, counted, figure, someOf } from "./words.js";

/** @import { Row } from "./parts.js" */
/** @import { Present } from "./present.js" */
/** @import { Place, Totals } from "./types.js" */

/** Those at risk first. @param {Present} now */
export function unknownPlaces(now) {
  return [...now.placesThatAre("risk"), ...now.placesThatAre("unknown")];
}

/** @param {Present} now @param {Place} place @returns {Row} */
export function placeRow(now, { rule, place, latest, toMs }) {
  const key = keyOf(rule, place);
  const state = now.states.get(key);
  const names = latest ? someOf(latest.first_blockers, latest.blockers) : "";
  let text = latest ? `through ${clock(latest.to)}` : "";
  if (state === "risk" || state === "unknown") {
    if (!latest || latest.answer === "violation" || !names)
      text =
        latest?.answer === "unknown" ? "open it for its blockers" : "its verdict has not come yet";
    else if (latest.evidence !== "lost") text = `waits for ${names}`;
    else text = `${someOf(latest.causes.map((cause) => causeWords(cause)))}: ${names}`;
  } else if (state === "contradicted") {
    text = "a Clear here was proved wrong";
  } else if (!state && toMs < Infinity) {
    text = `removed from ${clock(toMs)}`;
  }
  return rule === LIMITS
    ? { key, title: [state && badge(state), place], text, subject: { agent: place } }
    : {
        key,
        title: [state && badge(state), `${rule} at ${place}`],
        text,
        subject: { rule, place },
      };
}

/** What a rule forbids, or with a limit what it forbids at one place. */
export function ruleWords(
  /** @type {Present} */ now,
  /** @type {string} */ name,
  /** @type {number | undefined} */ limit = undefined,
) {
  const rule = now.mission.rules.find(({ rule }) => rule === name);
  if (!rule) return name === LIMITS ? "Each agent must keep to its own limits in the roster." : "";
  return limit === undefined || !rule.limit_key
    ? rule.words
    : `${rule.words} The limit here is ${figure(limit)}.`;
}

/** These take a reading of the whole ledger, so they are asked for seldom. */
function totals() {
  return poll(["totals"], {
    async load() {
      /** @type {Totals} */
      const status = await ask("status");
      if (status.rules.some((rule) => rule.unavailable)) throw new Failure(SHARD_AWAY);
      return status;
    },
    pauseMs: () => 10_000,
  });
}

/** @param {Present} now @param {string} rule */
export function rulePage(now, rule) {
  if (!ruleWords(now, rule)) return [h("h2", null, rule), hint("The mission has no such rule.")];
  const { state, text } = ruleNow(now, rule);
  const places = Object.keys(STATES).flatMap((one) => now.rules.get(rule)?.get(one) ?? []);
  return [
    h("h2", null, rule),
    hint(ruleWords(now, rule)),
    h("p", null, badge(state), text),
    section(
      "Since the mission began",
      answered(totals(), ({ rules }) => {
        const sofar = rules.find((one) => one.rule === rule);
        return facts([
          ["Violation", counted(sofar?.violation ?? 0, "verdict")],
          ["Contradicted", sofar?.contradicted && counted(sofar.contradicted, "verdict")],
          ["Unknown", counted(sofar?.unknown ?? 0, "verdict")],
          ["Evidence lost", sofar?.lost && counted(sofar.lost, "verdict")],
          ["Clear", counted(sofar?.clear ?? 0, "verdict")],
        ]);
      }),
    ),
    section(
      rule === LIMITS ? "Agents beyond their limits now" : "Its places, worst first",
      pagedRows(
        "places",
        places,
        (place) => placeRow(now, place),
        now.live && !now.partial ? "None." : "Not known.",
      ),
    ),
  ];
}

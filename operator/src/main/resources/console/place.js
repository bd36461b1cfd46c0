// The page of one place.

import { keyOf } from "./board.js";
import { history } from "./history.js";
import { incidentsOf } from "./incidents.js";
import { hint, section } from "./parts.js";
import { ruleWords } from "./places.js";
import { h } from "./preact.js";
import { clock, nowMs } from "./time.js";
import { verdictAt } from "./verdict.js";

/** @import { Present } from "./present.js" */
/** @import { Page } from "./types.js" */

/**
 * A time in the window that gives a place its state now.
 * @param {Present} now
 * @param {string} key
 */
function latestMs({ board, mission }, key) {
  const place = board.places.get(key);
  const { dueMs } = board;
  const endMs =
    place && place.violatedMs >= dueMs
      ? place.violatedMs
      : Math.max(Math.min(dueMs, place?.toMs ?? dueMs), Date.parse(place?.latest?.to ?? "") || 0);
  return Math.max(mission.starts_ms, place?.fromMs ?? 0, endMs - 1);
}

/**
 * @param {Present} now
 * @param {string} rule
 * @param {string} place
 * @param {number} [chosenMs] without it, the page follows the latest window
 * @returns {Page}
 */
export function placePage(now, rule, place, chosenMs) {
  const key = keyOf(rule, place);
  const title = h("h2", null, `${rule} at ${place}`);
  const known = now.board.places.get(key);
  if (!known) return { content: [title, hint("The mission has no such place.")] };
  const atMs = chosenMs ?? latestMs(now, key);
  const removed = known.toMs <= nowMs();
  const { content, focus } = verdictAt(now, rule, place, atMs, !chosenMs);
  return {
    content: [
      title,
      hint(ruleWords(now, rule, known.limit)),
      ...terms(now, rule, place),
      removed && hint(`It was removed from ${clock(known.toMs)}, and has no verdicts since.`),
      now.states.get(key) === "contradicted" &&
        h("p", { class: "problem" }, "A Clear here was proved wrong. See its incidents below."),
      history(now, { rule, place }, atMs),
      section(chosenMs ? "At the chosen time" : removed ? "Its last window" : "Now", content),
      incidentsOf({ rule, place }),
    ],
    focus,
  };
}

/** Whom the place applies to, how high and when, and who has leave to be there. */
function terms(/** @type {Present} */ now, /** @type {string} */ rule, /** @type {string} */ name) {
  const place = now.mission.features
    .map(({ properties }) => properties)
    .find((one) => one.rule === rule && one.place === name);
  const time = (/** @type {string} */ text) => clock(Date.parse(text));
  return [
    place?.applies ? hint(`It applies ${place.applies}.`) : null,
    ...(place?.permits ?? []).map(({ permit, agents, from, to }) =>
      hint(`Permit ${permit}: ${agents.join(", ")}, from ${time(from)} to ${time(to)}.`),
    ),
  ];
}

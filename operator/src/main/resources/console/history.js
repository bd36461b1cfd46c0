// A strip of past verdicts, in which any time can be chosen.

import { changed, field, timeField } from "./address.js";
import { records } from "./api.js";
import { answered, hint, section } from "./parts.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { age, clock, nowMs, parseTime, period } from "./time.js";
import { STATES, stateOf, worstOf } from "./words.js";

/** @import { Present } from "./present.js" */
/** @import { Verdict } from "./types.js" */

const CELLS = 24;

/** How many windows a cell can stand for. With 10 s windows the strip is 4 min, 1 h or 12 h. */
const SCALES = [1, 15, 180];

/** @type {Record<string, string>} */
const LETTERS = {
  violation: "V",
  contradicted: "!",
  unavailable: "–",
  unknown: "?",
  questioned: "?",
};

/** @param {number} ms */
function at(ms) {
  return changed({ at: timeField(ms), part: "", sheet: "" });
}

/**
 * @param {Present} now
 * @param {Record<string, string>} subject the parameters that choose its verdicts
 * @param {number} atMs the time that the page shows
 * @param {number} [startMs] that of the incident whose page this is
 */
export function history(now, subject, atMs, startMs = NaN) {
  const { window_ms: window, starts_ms: starts, ends_ms: ends } = now.mission;
  const scale = SCALES.find((one) => String(one) === field("span")) ?? 1;
  const cellMs = scale * window;
  const endOf = (/** @type {number} */ ms) => (Math.floor(ms / cellMs) + 1) * cellMs;
  const lastMs = Math.max(starts, Math.min(ends - 1, nowMs()));
  // The strip turns in whole pages, so it stays still while its cells are tried one by one.
  const stripMs = CELLS * cellMs;
  const newest = !field("at") && atMs > lastMs - stripMs + cellMs;
  const pageEnd = (Math.floor((2 * Math.min(atMs, lastMs)) / stripMs) + 1.5) * (stripMs / 2);
  const to = newest ? endOf(lastMs) : pageEnd;
  const from = to - stripMs;
  const runs = poll(["history", subject, scale, newest || from], {
    load: async () => ({
      from,
      dueMs: now.board.dueMs,
      /** @type {Verdict[]} */
      runs: (await records("verdicts", { ...subject, from, to, missing: false })).flatMap(
        withParts,
      ),
    }),
    pauseMs: (last) =>
      (last.from !== from || (last.dueMs < to && last.dueMs !== now.board.dueMs)
        ? 1000
        : subject.rollup
          ? 5000
          : 15_000) * (scale > 1 ? 3 : 1),
    changedBy: ({ rule, place }) => scale === 1 && rule === subject.rule && place === subject.place,
  });
  return section(
    "History",
    answered(runs, (last) => [
      h(
        "div",
        { class: "timeline" },
        Array.from({ length: CELLS }, (_, i) =>
          cell(last.runs, last.from + i * cellMs, cellMs, atMs, last.dueMs, ends),
        ),
      ),
      h(
        "small",
        { class: "ends" },
        h("span", null, clock(last.from)),
        h("span", null, clock(last.from + stripMs)),
      ),
      last.runs.length ? null : hint("It has no verdicts in this period."),
    ]),
    h(
      "div",
      { class: "actions" },
      h(
        "a",
        from > starts ? { href: at(Math.max(starts, from - cellMs)) } : { "aria-disabled": true },
        "Earlier",
      ),
      h("a", to <= lastMs ? { href: at(to) } : { "aria-disabled": true }, "Later"),
      h(
        "select",
        { "aria-label": "Period", value: scale, onChange: chooseScale },
        SCALES.map((one) =>
          h("option", { value: one }, age(one * window * CELLS).replace("60 min", "1 h")),
        ),
      ),
      timeBox(starts, lastMs),
      !Number.isNaN(startMs) && h("a", { href: at(startMs) }, "Its start"),
      field("at") &&
        h("a", { href: changed({ at: "" }) }, field("incident") ? "Its latest news" : "Now"),
    ),
  );
}

/** A roll-up of agents answers only for their limits. @param {Verdict} run @returns {Verdict[]} */
function withParts(run) {
  const parts = run.part_in_times?.map((times) => ({ ...run, ...times, answer: "violation" }));
  return [run, ...(parts ?? [])];
}

/** @param {Event} event */
function chooseScale({ target }) {
  location.hash = changed({ span: /** @type {HTMLSelectElement} */ (target).value });
}

/**
 * Shows the worst of its windows, and leads to the first such.
 * @param {Verdict[]} runs @param {number} fromMs @param {number} cellMs @param {number} atMs
 * @param {number} dueMs a later window is not Unknown for want of anything
 * @param {number} endsMs the mission's end
 */
function cell(runs, fromMs, cellMs, atMs, dueMs, endsMs) {
  const toMs = fromMs + cellMs;
  const inside = runs.filter((run) => Date.parse(run.from) < toMs && Date.parse(run.to) > fromMs);
  // Without its blockers an Unknown does not say whether it is at risk.
  const shade = (/** @type {Verdict} */ run) =>
    run.answer === "unknown" && Math.max(fromMs, Date.parse(run.from)) >= dueMs
      ? "open"
      : stateOf({ ...run, at_risk: false });
  const state = worstOf(inside.map(shade)) ?? "open";
  const worst = inside.find((run) => shade(run) === state);
  if (!worst) return h("span", { key: fromMs });
  const decidedMs = inside
    .filter((run) => shade(run) !== "open")
    .reduce((ms, run) => Math.max(ms, Date.parse(run.to)), fromMs);
  const soFar = state === "clear" && decidedMs < Math.min(toMs, endsMs);
  const title = soFar
    ? `${period(fromMs, decidedMs)} Clear, and the rest is not decided`
    : `${period(fromMs, toMs)} ${STATES[state] ?? "Not due yet"}`;
  return h(
    "a",
    {
      key: fromMs,
      class: `state ${soFar ? "open" : state}`,
      href: at(Math.max(fromMs, Date.parse(worst.from))),
      title,
      "aria-label": title,
      "aria-current": fromMs <= atMs && atMs < toMs,
    },
    LETTERS[state],
  );
}

/** @param {number} firstMs @param {number} lastMs */
function timeBox(firstMs, lastMs) {
  const onSubmit = (/** @type {SubmitEvent} */ submitted) => {
    submitted.preventDefault();
    const input = /** @type {HTMLInputElement} */ (
      /** @type {HTMLFormElement} */ (submitted.target)[0]
    );
    const text = input.value.trim();
    const ms = text === "now" ? lastMs : parseTime(text);
    if (Number.isNaN(ms)) input.setCustomValidity("Write 14:05, -1h or 2027-01-05 14:05, in UTC.");
    else if (ms < firstMs || ms > lastMs)
      input.setCustomValidity(`The mission has windows from ${period(firstMs, lastMs)} UTC.`);
    else location.hash = at(ms);
    if (input.reportValidity()) input.value = "";
  };
  const onInput = (/** @type {Event} */ { target }) =>
    /** @type {HTMLInputElement} */ (target).setCustomValidity("");
  return h(
    "form",
    { onSubmit },
    h("input", {
      "aria-label": "Go to a time",
      placeholder: "14:05 or -1h",
      required: true,
      onInput,
    }),
  );
}

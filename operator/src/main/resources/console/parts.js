// What every view is built from. Names from the mission only ever become text.

import { isShown, showing } from "./address.js";
import { askAgain } from "./poll.js";
import { h } from "./preact.js";
import { age, msSince } from "./time.js";
import { STATES, figure, sentence } from "./words.js";

/** @import { ComponentChildren as Content } from "./preact.js" */
/** @import { Fields } from "./address.js" */
/** @import { Answer } from "./poll.js" */

/** @param {string} state */
export function badge(state, word = STATES[state]) {
  return h("span", { class: `state ${state}` }, word);
}

/** @param {Content[]} text */
export function hint(...text) {
  return h("p", { class: "hint" }, ...text);
}

/** @param {Fields} subject @param {Content} text */
export function link(subject, text) {
  return h("a", { href: showing(subject) }, text);
}

/**
 * @typedef {object} Row
 * @property {string} key
 * @property {Content[]} title
 * @property {string} text
 * @property {Fields} [subject] what the panel shows when the row is chosen
 * @property {string} [href] or where it leads
 * @property {boolean} [gone] it is no longer in its list
 */

/** @param {Row} row */
export function row({ key, title, text, subject, href = subject && showing(subject), gone }) {
  const content = [h("span", null, ...title), h("small", null, text)];
  const look = { key, class: gone ? "row gone" : "row" };
  return href
    ? h("a", { ...look, href, "aria-current": subject && isShown(subject) }, ...content)
    : h("div", look, ...content);
}

/** @param {string} title @param {Content[]} content */
export function section(title, ...content) {
  return h("section", { key: title }, h("h3", null, title), ...content);
}

/** @param {[string, Content][]} entries those with no value are left out */
export function facts(entries) {
  return h(
    "dl",
    null,
    entries
      .filter(([, value]) => value)
      .map(([name, value]) => h("div", { key: name }, h("dt", null, name), h("dd", null, value))),
  );
}

export function retryButton() {
  return h("button", { type: "button", onClick: askAgain }, "Try again");
}

/** Says why an answer is missing or old. @param {Answer<unknown>} answer */
export function unavailable({ problem, answeredAt }) {
  const last = answeredAt ? ` What is shown is ${age(msSince(answeredAt))} old.` : "";
  return h(
    "p",
    { class: "problem" },
    badge("unavailable"),
    sentence(problem),
    last,
    " ",
    retryButton(),
  );
}

/**
 * An answer, or that it is awaited, or why it is missing. An old answer is greyed under its age.
 * @template T
 * @param {Answer<T>} answer
 * @param {(value: T) => Content} view
 */
export function answered(answer, view) {
  const { value, problem } = answer;
  return h(
    "div",
    null,
    problem ? unavailable(answer) : null,
    h(
      "div",
      { class: problem ? "stale" : "" },
      value === undefined ? !problem && hint("Loading…") : view(value),
    ),
  );
}

/**
 * @param {number} page counted from 0
 * @param {number} size
 * @param {number} total
 * @param {(page: number) => string} addressOf
 */
export function pager(page, size, total, addressOf) {
  const turn = (/** @type {string} */ text, /** @type {number} */ to) =>
    to >= 0 && to * size < total
      ? h("a", { href: addressOf(to) }, text)
      : h("a", { "aria-disabled": true }, text);
  const last = Math.min(total, (page + 1) * size);
  const range = page * size < total ? `${figure(page * size + 1)} to ${figure(last)}` : "0";
  return h(
    "nav",
    { class: "pager", "aria-label": "Pages" },
    turn("Previous", Math.min(page, Math.ceil(total / size)) - 1),
    h("span", null, `${range} of ${figure(total)}`),
    turn("Next", page + 1),
  );
}

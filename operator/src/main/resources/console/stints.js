// The form that stands down or resumes an agent, a squad or a list of agents.

import { ask, session } from "./api.js";
import { section } from "./parts.js";
import { askAgain } from "./poll.js";
import { h } from "./preact.js";
import { redraw } from "./redraw.js";
import { clock, nowMs } from "./time.js";
import { counted, sentence } from "./words.js";

/** @import { Failure } from "./api.js" */
/** @import { Agent } from "./types.js" */
/** @typedef {{agents: string[]} | {squad: string}} Whom */

const WHO = "jigsaw-who";

/** What the form has for each option that a node's refusal names. @type {Record<string, string>} */
const BOXES = {
  "--unheard": "it with “Even if unheard”",
  "--from": "“From when”",
  "--at": "“New base”",
};

/**
 * The last order. Its id lasts while its words do, so that sending it again is safe.
 * @type {{whom: string, words: string, id: string, sending?: boolean, failure?: string, done?: string}}
 */
let attempt = { whom: "", words: "", id: "" };

/** @param {Agent} agent */
export function stoodDown({ stood_down_ms: fromMs, resumes_ms: untilMs }) {
  if (!fromMs || (untilMs && untilMs < nowMs())) return false;
  return `from ${clock(fromMs)}${untilMs ? ` until ${clock(untilMs)}` : ""}`;
}

/** @param {FormData} form */
function termsOf(form) {
  const text = (/** @type {string} */ name) => String(form.get(name) ?? "").trim();
  const common = { reason: text("reason"), who: text("who"), from: text("from") || undefined };
  if (text("order") === "agent-stand-down") return { ...common, unheard: form.has("unheard") };
  const at = text("at").match(/^(-?\d+(?:\.\d+)?)\s*,\s*(-?\d+(?:\.\d+)?)$/);
  if (text("at") && !at) throw new RangeError("give the base as 53.99, -1.54");
  const base = at && { lat: Number(at[1]), lon: Number(at[2]) };
  return { ...common, ...base, radius: text("radius") || undefined };
}

/** @param {Whom} whom @param {FormData} form */
async function send(whom, form) {
  if (attempt.sending) return;
  const words = JSON.stringify([whom, [...form]]);
  const id = words === attempt.words && !attempt.done ? attempt.id : crypto.randomUUID();
  const order = { whom: JSON.stringify(whom), words, id };
  attempt = { ...order, sending: true };
  redraw();
  try {
    const terms = termsOf(form);
    localStorage.setItem(WHO, terms.who);
    /** @type {{changes: string[]}} */
    const { changes } = await ask(`admin/${form.get("order")}`, {}, { ...whom, ...terms, id });
    const lines = changes.flatMap((line) => line.match(/(?:^|: )[-+] (agent .*)/)?.[1] ?? []);
    const more = lines.length > 1 ? `, and ${counted(lines.length - 1, "other")}` : "";
    attempt = { ...order, done: lines[0] + more };
    askAgain();
  } catch (thrown) {
    const { status, message } = /** @type {Failure} */ (thrown);
    const refused = thrown instanceof RangeError || (status >= 400 && status < 500);
    const failure = refused
      ? `nothing has changed: ${message.replace(/(?<= )--[a-z]+/g, (option) => BOXES[option] ?? option)}`
      : `it may not have been carried out: ${message}. Sending it again is safe`;
    attempt = { ...order, failure };
  }
  redraw();
}

/** @param {Whom} whom */
export function stintOrders(whom, title = "Stand down or resume") {
  if (!session.you.operator) return null;
  const key = JSON.stringify(whom);
  const { sending, failure, done } = attempt.whom === key ? attempt : {};
  /** @param {string} name @param {string} label */
  const box = (name, label, more = {}) =>
    h("input", { name, "aria-label": label, placeholder: label, ...more });
  /** @param {string} value @param {string} label */
  const button = (value, label) =>
    h("button", { name: "order", value, "aria-disabled": sending }, label);
  const onSubmit = (/** @type {SubmitEvent} */ submitted) => {
    submitted.preventDefault();
    const form = /** @type {HTMLFormElement} */ (submitted.target);
    send(whom, new FormData(form, submitted.submitter));
  };
  return section(
    title,
    h(
      "form",
      { id: "stints", key, onSubmit },
      // Enter would press the first button, whichever order was meant.
      h("button", { disabled: true, hidden: true }),
      box("reason", "Why", { required: true }),
      !session.you.named &&
        box("who", "Your name", { required: true, defaultValue: localStorage.getItem(WHO) ?? "" }),
      box("from", "From when (RFC 3339), if not now", { class: "wide" }),
      h("label", null, h("input", { type: "checkbox", name: "unheard" }), " Even if unheard"),
      button("agent-stand-down", "Stand down"),
      box("at", "New base (lat, lon), if not the last sealed fix", { class: "wide" }),
      box("radius", "Radius in metres, if not 500"),
      button("agent-resume", "Resume"),
      failure && h("p", { class: "problem", role: "alert" }, sentence(failure)),
      (sending || done) &&
        h("p", { class: "hint", role: "status" }, done ? sentence(done) : "Sending…"),
    ),
  );
}

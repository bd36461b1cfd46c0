// The top of the page: the search, whether the page is live, and each rule's state now.

import { REGION, field, showing } from "./address.js";
import { LIMITS } from "./board.js";
import { badge } from "./parts.js";
import { h } from "./preact.js";
import { redraw } from "./redraw.js";
import { signOut } from "./signin.js";
import { age, clock, msSince, nowMs } from "./time.js";
import { figure, someOf, worstOf } from "./words.js";

/** @import { Answer } from "./poll.js" */
/** @import { Present } from "./present.js" */
/** @import { Cluster } from "./types.js" */

/** @param {Present | undefined} now @param {Answer<unknown>} link @param {Cluster} [cluster] */
export function header(now, link, cluster) {
  return h(
    "header",
    null,
    h("h1", null, h("a", { href: showing({}) }, now?.mission.mission ?? "Jigsaw")),
    cluster?.regions &&
      h(
        "nav",
        { id: "scope" },
        h("a", { href: "/" }, "Regions"),
        " › ",
        h("b", null, REGION || "all"),
      ),
    searchBox(),
    h(
      "div",
      { id: "feed", class: now?.board.live && !now.away.size ? "" : "silent" },
      feedWords(now, link),
    ),
    h("button", { onClick: signOut }, "Sign out"),
  );
}

/** One search is one step of the history, however many letters it has. */
function searchBox() {
  const onInput = (/** @type {Event} */ { target }) => {
    const address = showing({ find: /** @type {HTMLInputElement} */ (target).value });
    history[field("find") ? "replaceState" : "pushState"](null, "", address);
    redraw();
  };
  const onSubmit = (/** @type {Event} */ submitted) => {
    submitted.preventDefault();
    if (field("find"))
      /** @type {HTMLElement} */ (document.querySelector("#detail a.row"))?.click();
  };
  const label = "Find a place, agent or incident";
  return h(
    "form",
    { role: "search", onSubmit },
    h("input", {
      type: "search",
      value: field("find"),
      placeholder: label,
      "aria-label": label,
      autocomplete: "off",
      onInput,
    }),
  );
}

/** @param {Present | undefined} now @param {Answer<unknown>} link */
function feedWords(now, link) {
  if (!now?.board.heardAt) return link.problem || now?.board.problem ? "No feed" : "Connecting";
  if (!now.board.live) return `No feed for ${age(msSince(now.board.heardAt))}`;
  if (now.away.size) return `Partly live, ${clock(nowMs())} UTC`;
  const { starts_ms: starts, ends_ms: ends } = now.mission;
  if (nowMs() < starts) return `Starts ${clock(starts)} UTC`;
  return nowMs() >= ends ? `Ended ${clock(ends)} UTC` : `Live, ${clock(nowMs())} UTC`;
}

/** @param {Present} now */
export function ruleNames(now) {
  const { rules, features } = now.mission;
  const inForce = (/** @type {string} */ name) =>
    now.rules.has(name) || features.some(({ properties }) => properties.rule === name);
  return [...rules.map(({ rule }) => rule).filter(inForce), LIMITS];
}

/**
 * A rule's state now, and the figures behind it.
 * @param {Present} now
 * @param {string} rule
 */
export function ruleNow(now, rule) {
  const counts = now.countsOf(rule);
  const count = (/** @type {string} */ state) => counts.get(state) ?? 0;
  const late = rule === LIMITS ? now.situation.value?.late.map(({ agent }) => agent) : undefined;
  const unsealed = late?.length ? ` (${someOf(late)})` : "";
  const figures = Object.entries({
    broken: count("violation"),
    contradicted: count("contradicted"),
    unavailable: count("unavailable"),
    unknown: count("risk") + count("unknown"),
    clear: count("clear"),
  })
    .filter(([, number]) => number)
    .map(([word, number]) => `${figure(number)} ${word}${word === "unknown" ? unsealed : ""}`)
    .join(", ");
  const worst = worstOf(counts.keys());
  const { board, situation, open } = now;
  const silent = board.problem;
  const unread = rule === LIMITS && situation.problem;
  if (silent || ((unread || open.problem) && worst !== "violation")) {
    const knownAt = silent ? board.heardAt : (unread ? situation : open).answeredAt;
    const text = knownAt && figures ? `${age(msSince(knownAt))} ago: ${figures}` : "not known";
    return { state: "unavailable", text };
  }
  const loading = !board.heardAt || !open.value || (rule === LIMITS && !situation.value);
  if (loading && worst !== "violation") return { state: "unknown", text: "loading" };
  return { state: worst ?? "unknown", text: figures || "no window is due" };
}

/** @param {Present | undefined} now */
export function rulesNow(now) {
  return h(
    "nav",
    { id: "rules", "aria-label": "Each rule now" },
    now &&
      ruleNames(now).map((rule) => {
        const { state, text } = ruleNow(now, rule);
        return h(
          "a",
          { key: rule, href: showing({ rule }), title: text },
          h("span", null, badge(state), rule),
          h("small", null, text),
        );
      }),
  );
}

// The first page of a regional cluster: one card for each region. It follows no feed and loads no map.

import { regionAddress } from "./address.js";
import { ask } from "./api.js";
import { LIMITS, STALE_MS } from "./board.js";
import { faultyNodes } from "./nodes.js";
import { badge, facts, hint, unavailable } from "./parts.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { health } from "./present.js";
import { nodeLink, signOut } from "./signin.js";
import { age, clock, msSince, nowMs } from "./time.js";
import { counted, figure, someOf } from "./words.js";

/** @import { Answer } from "./poll.js" */
/** @import { Cluster, Region, Status } from "./types.js" */

const NORMAL_LAG_MS = 2000;

/** @param {Cluster} cluster @param {Answer<unknown>} link */
export function regionBoard(cluster, link) {
  const now = poll(["regions"], {
    load: async () => /** @type {Region[]} */ ((await ask("overview")).regions),
    pauseMs: () => 2000,
  });
  const silent = link.answeredAt > 0 && msSince(link.answeredAt) > STALE_MS;
  const problem = now.problem || link.problem || (silent ? "this node has stopped answering" : "");
  const status = health().fresh;
  const away = now.value?.some(({ unavailable_shards }) => unavailable_shards.length);
  const words = problem
    ? "No answer"
    : !now.value
      ? "Connecting"
      : `${away ? "Partly live" : "Live"}, ${clock(nowMs())} UTC`;
  return h(
    "div",
    { id: "board" },
    h(
      "header",
      null,
      h("h1", null, "Regions"),
      h("a", { href: "?whole" }, "All on one map"),
      h("div", { id: "feed", class: problem || away ? "silent" : "" }, words),
      h("button", { onClick: signOut }, "Sign out"),
    ),
    problem ? unavailable({ problem, answeredAt: now.answeredAt }) : null,
    h(
      "main",
      { id: "regions", class: problem ? "stale" : "" },
      now.value?.map((region) => card(region, !problem, cluster, status)) ??
        (!problem && hint("Loading…")),
    ),
  );
}

/** @param {Region} region @param {boolean} healthy @returns {[state: string, word?: string]} */
function stateOf({ answer, all_clear, rules }, healthy) {
  if (answer === "unknown" && rules.some(({ contradicted }) => contradicted))
    return ["contradicted"];
  if (answer !== "clear") return [answer];
  return all_clear && healthy ? ["clear", "All clear"] : ["risk", "Needs attention"];
}

/** @param {Region} one @param {boolean} live @param {Cluster} cluster @param {Status} [status] */
function card(one, live, cluster, status) {
  const { region, available, open, chase, host, nodes, ended_unacknowledged: unseen } = one;
  const down = status && faultyNodes(status).filter((node) => node.region === region);
  const [state, word] = live ? stateOf(one, down?.length === 0) : ["unavailable"];
  const name = one.only_for ?? region;
  const address = regionAddress(name);
  const incidents = open && Object.values(open).reduce((sum, count) => sum + count, 0);
  const plans = status?.plans?.filter((plan) => plan.region === region).length;
  return h(
    "section",
    { key: region, class: state, "aria-label": name },
    h("h2", null, h("a", { href: address }, name), badge(state, word)),
    !available &&
      h(
        "p",
        { class: "problem" },
        "It does not answer this node. If it is only cut off, its own nodes still show it.",
      ),
    counts(one),
    facts([
      ["Open incidents", incidents === null ? "not known" : figure(incidents)],
      [
        "Unseen",
        unseen && badge("violation", unseen === 1 ? "1 breach" : `${figure(unseen)} breaches`),
      ],
      ["To chase", chase > 0 && counted(chase, "agent")],
      ["Unavailable", available && someOf(one.unavailable_shards.map((shard) => `shard ${shard}`))],
      ["Node faults", available && (down ? someOf(down.map(({ node }) => node)) : "not known")],
      ["Planned", plans ? counted(plans, "change") : ""],
      ["Taken over by", host !== region && host],
      ["Mirror", mirrorWords(one, status)],
    ]),
    h(
      "p",
      { class: "actions" },
      nodes.filter(({ node }) => node !== cluster.node).map((node) => nodeLink(node, address)),
    ),
  );
}

/** Its places by their state now, and for `limits` its agents. @param {Region} region */
function counts({ rules }) {
  const cell = (/** @type {string} */ state, /** @type {number} */ count) =>
    h("td", { class: count ? state : "none" }, figure(count));
  return h(
    "table",
    null,
    h(
      "tr",
      null,
      h("td", null),
      ["Broken", "Unavailable", "Unknown", "Clear"].map((title) => h("th", null, title)),
    ),
    rules.map((one) =>
      h(
        "tr",
        { key: one.rule },
        h("th", null, one.rule === LIMITS ? "agents' limits" : one.rule),
        cell("violation", one.violation + one.contradicted),
        cell("unavailable", one.unavailable),
        cell("unknown", one.unknown + one.lost),
        cell("clear", one.clear),
      ),
    ),
  );
}

/** @param {Region} region @param {Status} [status] */
function mirrorWords({ region, partner }, status) {
  if (!partner) return badge("risk", "none");
  const lagMs = status?.mirrors?.find((mirror) => mirror.region === region)?.lag_ms ?? null;
  if (lagMs === null) return `at ${partner}, lag not known`;
  return [
    `at ${partner}, `,
    lagMs > NORMAL_LAG_MS
      ? badge("risk", `${age(lagMs)} behind`)
      : `${(lagMs / 1000).toFixed(1)} s behind`,
  ];
}

// The panel's first page: is everything all right now?

import { listing } from "./address.js";
import { chaseGroups } from "./agents.js";
import { ruleNames, ruleNow } from "./header.js";
import { KINDS } from "./incidents.js";
import { faultyGateways, faultyNodes } from "./nodes.js";
import { answered, hint, section } from "./parts.js";
import { unknownPlaces } from "./places.js";
import { h } from "./preact.js";
import { SteadyRows } from "./rows.js";
import { clock, period } from "./time.js";
import { counted, figure, sentence, someOf } from "./words.js";

/** @import { Present } from "./present.js" */

const MOST_TO_CHASE = 5;

/** "All clear" needs every source to be fresh and to have nothing to say. @param {Present} now */
function headline(now) {
  const { open, status, situation } = now;
  const rules = ruleNames(now).map((rule) => ({ rule, ...ruleNow(now, rule) }));
  const that = (/** @type {string[]} */ ...states) =>
    rules.filter(({ state }) => states.includes(state)).map(({ rule }) => rule);
  const problem = [open, status, situation].find(({ problem }) => problem)?.problem;
  if (that("violation").length) return ["violation", "Broken now", someOf(that("violation"))];
  const restored = now.health.value?.nodes.find((node) => node.restore_doubt)?.restore_doubt;
  if (restored) return ["unavailable", "Nothing is being judged", sentence(restored)];
  if (problem) return ["unavailable", "Unavailable", sentence(problem)];
  if (now.partial) return ["unavailable", "Partly unavailable", sentence(now.partial)];
  if (!open.fresh || !status.fresh || !situation.fresh || !now.live)
    return ["unavailable", "Loading", "Nothing is known yet."];
  if (that("contradicted").length)
    return ["contradicted", "A Clear was proved wrong", someOf(that("contradicted"))];
  if (!now.begun) return ["unavailable", "No verdict yet", "The first window has not ended."];
  const unknown = that("risk", "unknown");
  if (unknown.length)
    return [that("risk").length ? "risk" : "unknown", "Evidence is missing", someOf(unknown)];
  const latest = "The latest window is Clear.";
  const unseen = open.fresh.filter((incident) => !incident.open).length;
  if (unseen) {
    const title = unseen === 1 ? "1 breach" : `${figure(unseen)} breaches`;
    return ["risk", `${title} not acknowledged`, latest];
  }
  if (open.fresh.length) return ["risk", `${counted(open.fresh.length, "incident")} open`, latest];
  if (status.fresh.blockers.length) return ["unknown", "Evidence is missing", latest];
  const down = faultyNodes(status.fresh).length;
  if (down) return ["risk", `${counted(down, "node")} with a fault`, latest];
  const deaf = faultyGateways(status.fresh).length;
  if (deaf) return ["risk", `${counted(deaf, "gateway")} with a fault`, latest];
  if (now.board.dueMs >= now.mission.ends_ms)
    return ["unavailable", "The mission is over", "Its last window is Clear, and nothing is open."];
  return ["clear", "All clear", "Every rule holds, and nothing is open."];
}

/** @param {Present} now */
function attention(now) {
  const open = Map.groupBy(now.open.value ?? [], ({ kind }) => kind);
  const unknown = unknownPlaces(now).length;
  const unheard = now.placesThatAre("unavailable");
  const late = now.situation.value?.late.map(({ agent }) => agent) ?? [];
  const down = now.health.value ? faultyNodes(now.health.value).map(({ node }) => node) : [];
  const deaf = now.health.value ? faultyGateways(now.health.value).map((one) => one.gateway) : [];
  /** @type {[count: number, title: string, text: string, href: string][]} */
  const items = Object.entries(KINDS).map(([kind, title]) => {
    const ofKind = open.get(kind) ?? [];
    const waiting = ofKind.filter(({ acknowledged }) => !acknowledged).length;
    const text = waiting ? `${figure(waiting)} not acknowledged` : "all acknowledged";
    return [ofKind.length, title, text, listing("incidents", kind)];
  });
  items.push(
    [
      unknown,
      "Unknown places",
      `${figure(now.placesThatAre("risk").length)} at risk`,
      listing("unknown"),
    ],
    [
      unheard.length,
      "Unavailable places",
      someOf(unheard.map(({ place }) => place)),
      listing("unknown"),
    ],
    [late.length, "Agents late or never heard", someOf(late), listing("roll")],
    [down.length, "Nodes with a fault", someOf(down), listing("nodes")],
    [deaf.length, "Gateways with a fault", someOf(deaf), listing("nodes")],
  );
  return items
    .filter(([count]) => count)
    .map(([count, title, text, href]) => ({
      key: title,
      title: [`${title}: `, h("b", null, figure(count))],
      text,
      href,
    }));
}

/** @param {Present} now */
export function overview(now) {
  const [state, title, text] = headline(now);
  const { dueMs } = now.board;
  const rows = attention(now);
  const toDo = (now.open.fresh?.toDo ?? []).slice(0, MOST_TO_CHASE).map((one) => ({
    key: `${one.incident} ${one.action} ${one.agents[0]}`,
    title: [one.summary],
    text: one.commands[0],
    subject: { incident: one.incident },
  }));
  const chase = now.status.value ? chaseGroups(now.status.value) : [];
  const plans = (now.health.value?.plans ?? []).map(
    ({ plan, from, who, reason, changes, region }) => ({
      key: `${region} ${plan}`,
      title: [`From ${clock(Date.parse(from))} UTC${region ? ` in ${region}` : ""}: ${reason}`],
      text: `Plan ${plan}, by ${who}: ${someOf(changes)}`,
    }),
  );
  const more = chase.length - MOST_TO_CHASE;
  return [
    h(
      "div",
      { id: "headline", class: state },
      h("h2", { "aria-live": "polite" }, title),
      h("p", null, text),
    ),
    now.begun && now.board.heardAt
      ? hint(`Latest window due: ${period(dueMs - now.mission.window_ms, dueMs)} UTC.`)
      : null,
    rows.length > 0 &&
      section(now.live ? "Needs attention" : "Last known", h(SteadyRows, { rows, empty: "" })),
    plans.length > 0 && section("Planned changes", h(SteadyRows, { rows: plans, empty: "" })),
    toDo.length > 0 && section("Do first", h(SteadyRows, { rows: toDo, empty: "" })),
    chase.length > 0 &&
      section(
        "Whom to chase",
        answered(now.status, () => [
          h(SteadyRows, { rows: chase.slice(0, MOST_TO_CHASE), empty: "" }),
          more > 0 && h("a", { href: listing("chase") }, `${figure(more)} more`),
        ]),
      ),
  ];
}

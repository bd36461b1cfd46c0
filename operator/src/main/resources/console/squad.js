// The page of one squad: its roll call and its history.

import { AGENT_STATES, agentRow } from "./agents.js";
import { ask, records } from "./api.js";
import { history } from "./history.js";
import { incidentsOf } from "./incidents.js";
import { answered, badge, facts, hint, section } from "./parts.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { pagedRows } from "./rows.js";
import { stintOrders } from "./stints.js";
import { timeField } from "./address.js";
import { period } from "./time.js";
import { causeWords, figure, someOf, stateOf } from "./words.js";

/** @import { Present } from "./present.js" */
/** @import { Page, Roll, Verdict } from "./types.js" */

const LARGEST_PAGE = 20_000;

/** @param {Present} now @param {string} squad @param {number} [chosenMs] @returns {Page} */
export function squadPage(now, squad, chosenMs) {
  const title = h("h2", null, `Squad ${squad}`);
  if (!now.mission.agents.some((agent) => agent.squad === squad))
    return { content: [title, hint("The roster has no such squad.")] };
  const order = Object.keys(AGENT_STATES);
  const roll = poll(["squad", squad], {
    async load() {
      /** @type {Roll[]} */
      const agents = (await ask("agents", { squad, limit: LARGEST_PAGE })).agents;
      return agents.sort((a, b) => order.indexOf(a.state) - order.indexOf(b.state));
    },
    pauseMs: () => 5000,
  });
  const members = { ...roll, problem: roll.problem || now.board.problem };
  const copies = now.status.fresh?.short_of_copies.find((one) => one.squad === squad)?.copies;
  return {
    content: [
      title,
      answered(members, (agents) =>
        facts([
          ["Region", someOf(agents.map(({ region }) => region))],
          ...[...Map.groupBy(agents, ({ state }) => state)].map(
            ([state, some]) =>
              /** @type {[string, string]} */ ([AGENT_STATES[state], figure(some.length)]),
          ),
          ["Evidence", copies !== undefined && `only ${copies} of its 3 copies are up`],
        ]),
      ),
      history(now, { rollup: "squad", name: squad }, chosenMs ?? now.board.dueMs - 1),
      chosenMs ? windowOf(squad, chosenMs) : null,
      roll.value && section("Its agents now", pagedRows("members", roll.value, agentRow)),
      incidentsOf({ place: squad }),
      stintOrders({ squad }),
    ],
    focus: roll.value && { points: roll.value, plain: true },
  };
}

/** Who broke their limits in one window, and who is not sealed through it. */
function windowOf(/** @type {string} */ squad, /** @type {number} */ atMs) {
  const query = { rollup: "squad", name: squad, from: atMs, to: atMs + 1 };
  const found = poll(["verdicts", query], {
    load: async () => /** @type {Verdict[]} */ (await records("verdicts", query)),
    pauseMs: () => 5000,
  });
  return section(
    "Its agents' limits at the chosen time",
    answered(found, ([verdict]) => {
      if (!verdict) return hint("It has no verdict for that time.");
      const named = new Map([
        ...verdict.missing.map(
          ({ agent, cause }) =>
            /** @type {const} */ ([
              agent,
              cause === "silent" ? "not sealed through it" : causeWords(cause),
            ]),
        ),
        ...verdict.events.map(
          ({ agent }) => /** @type {const} */ ([agent, "its events prove the Violation"]),
        ),
      ]);
      return [
        h("p", { id: "verdict" }, badge(stateOf(verdict)), period(verdict.from, verdict.to)),
        Boolean(verdict.part_in_times?.length) &&
          h("p", { class: "problem" }, "Its agents had a part in a joint Violation then."),
        pagedRows(
          "named",
          [...named],
          ([agent, text]) => ({
            key: agent,
            title: [agent],
            text,
            subject: { agent, at: timeField(atMs) },
          }),
          "",
        ),
      ];
    }),
  );
}

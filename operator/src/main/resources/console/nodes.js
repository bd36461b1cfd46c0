// The nodes' and gateways' health as rows.

import { badge } from "./parts.js";
import { counted, someOf } from "./words.js";

/** @import { Row } from "./parts.js" */
/** @import { Status } from "./types.js" */

/** A node that was drained is meant to be gone. @param {Status} status */
export function faultyNodes({ nodes }) {
  return nodes.filter(
    (node) =>
      !node.drained && (node.state !== "serving" || node.disk_full || node.shortages?.length),
  );
}

/** @param {Status} status */
export function faultyGateways({ gateways = [] }) {
  return gateways.filter(({ state }) => state !== "up");
}

/** @param {NonNullable<Status["gateways"]>[number]} gateway @returns {Row} */
function gatewayRow({ gateway, region, state, robots, robots_heard: heard, broker_problem: why }) {
  const served = counted(robots, "robot");
  return {
    key: `gateway ${gateway} ${region}`,
    title: [
      badge(state === "up" ? "clear" : "risk", state.replace("_", " ")),
      `gateway ${gateway}`,
    ],
    text:
      state === "silent"
        ? `it does not report, and serves ${served}`
        : why
          ? `it does not hear its broker: ${why}`
          : `it hears its broker, and ${heard} of ${served}`,
  };
}

/** @param {boolean} [covered] whether the other nodes hold all that this one did */
function restartWords(covered) {
  if (covered === undefined) return "";
  return covered
    ? ". The others hold everything, so one of them may restart"
    : ". Restart no other node yet: it would wait for this one";
}

/** @param {{tier: string, by_ms: number, waiting: number, caught_up_in_ms?: number}} lag */
function lagWords({ tier, by_ms: byMs, waiting, caught_up_in_ms: leftMs }) {
  const outlook =
    leftMs === undefined ? "not catching up yet" : `about ${Math.ceil(leftMs / 1000)} s to go`;
  const late = `${tier.replace("-", " ")}: ${Math.ceil(byMs / 1000)} s behind`;
  return waiting === 0 ? late : `${late}, ${outlook}`;
}

/** @param {Status} status @param {string} [own] the node that served the page @returns {Row[]} */
export function nodeRows(status, own) {
  const down = faultyNodes(status);
  const short = status.short_of_copies.map(({ squad }) => squad);
  return [
    ...status.shards
      .filter(({ available }) => !available)
      .map(({ shard }) => ({
        key: `shard ${shard}`,
        title: [badge("unavailable"), `shard ${shard}`],
        text: "its places get no verdicts until it is back",
      })),
    ...status.nodes.map((node) => {
      const state = node.drained ? "drained" : node.disk_full ? "disk full" : node.state;
      const days = node.days_left === undefined ? "" : `, disk for ${node.days_left} days`;
      return {
        key: `node ${node.node}`,
        title: [
          badge(down.includes(node) ? "risk" : node.drained ? "over" : "clear", state),
          node.node + (node.node === own ? ", which serves this page" : ""),
        ],
        text:
          (node.reason && node.reason + restartWords(node.others_hold_all)) ||
          node.awaited?.join("; ") ||
          node.shortages?.join("; ") ||
          node.behind?.map(lagWords).join("; ") ||
          counted(node.agents_connected ?? 0, "agent") + days,
      };
    }),
    ...(status.gateways ?? []).map(gatewayRow),
    ...(short.length
      ? [
          {
            key: "copies",
            title: [`${counted(short.length, "squad")} short of copies`],
            text: someOf(short),
          },
        ]
      : []),
  ];
}

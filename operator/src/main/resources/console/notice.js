// Says that the page is not live, why, and where to go. It lies over the map, so no list moves.

import { REGION } from "./address.js";
import { retryButton } from "./parts.js";
import { h } from "./preact.js";
import { nodeLink } from "./signin.js";
import { age, msSince } from "./time.js";
import { sentence } from "./words.js";

/** @import { Answer } from "./poll.js" */
/** @import { Present } from "./present.js" */
/** @import { Cluster } from "./types.js" */

/** @param {Present | undefined} now @param {Answer<unknown>} link */
function causeOf(now, link) {
  if (link.problem || !now) return link.problem;
  return now.board.problem || now.open.problem;
}

/**
 * @param {Present | undefined} now
 * @param {Answer<unknown>} link
 * @param {Cluster | undefined} cluster
 */
export function notice(now, link, cluster) {
  const cause = now?.live ? now.partial : causeOf(now, link);
  if (!cause) return null;
  const down = (now?.health.value?.nodes ?? [])
    .filter(({ state }) => state === "unreachable")
    .map(({ node }) => node);
  const others = cluster?.nodes.filter(({ node }) => node !== cluster.node && !down.includes(node));
  const heardAt = now?.board.live ? 0 : now?.board.heardAt;
  return h(
    "div",
    { id: "notice" },
    h(
      "p",
      { role: "alert" },
      h("b", null, now?.live ? "Partly unavailable. " : "Unavailable. "),
      sentence(cause),
    ),
    down.length > 0 && h("p", null, `Not answering: ${down.join(", ")}.`),
    heardAt ? h("p", null, `The verdicts on this page are ${age(msSince(heardAt))} old.`) : null,
    h(
      "p",
      { class: "actions" },
      retryButton(),
      REGION && !now && h("a", { href: "/" }, "All regions"),
      others?.map((other) => nodeLink(other)),
    ),
  );
}

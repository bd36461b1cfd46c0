// Chooses the page that the address names.

import { chosenMs, field, showing, subjectKey } from "./address.js";
import { agentPage } from "./agent.js";
import { lateAgents } from "./agents.js";
import { LIMITS } from "./board.js";
import { incidentPage } from "./incident.js";
import { overview } from "./overview.js";
import { placePage } from "./place.js";
import { rulePage } from "./places.js";
import { h } from "./preact.js";
import { searchPage } from "./search.js";
import { squadPage } from "./squad.js";

/** @import { Present } from "./present.js" */
/** @import { Page } from "./types.js" */

/** @param {Present} now @returns {Page | undefined} */
function pageOf(now) {
  const [rule, place] = [field("rule"), field("place")];
  if (Number.isNaN(chosenMs())) {
    const text = `"${field("at")}" is not a time. Write 14:05, -1h or 2027-01-05 14:05, in UTC.`;
    return { content: h("p", { class: "problem", role: "alert" }, text) };
  }
  if (field("incident")) return incidentPage(now, field("incident"), chosenMs());
  if (field("agent")) return agentPage(now, field("agent"), chosenMs());
  if (field("squad")) return squadPage(now, field("squad"), chosenMs());
  if (rule && place)
    return rule === LIMITS
      ? agentPage(now, place, chosenMs())
      : placePage(now, rule, place, chosenMs());
  if (rule) return { content: [rulePage(now, rule), rule === LIMITS && lateAgents(now)] };
  if (field("find")) return { content: searchPage(now, field("find")) };
}

/** @param {Present} now */
export function panel(now) {
  const page = pageOf(now);
  if (!page) return { content: overview(now), focus: { name: "", points: [] } };
  const close = h("a", { class: "close", href: showing({}), "aria-label": "Close" }, "×");
  return {
    content: [close, page.content],
    playing: page.playing,
    focus: page.focus && { ...page.focus, name: subjectKey() + field("at") },
  };
}

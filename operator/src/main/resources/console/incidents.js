// Incidents as rows.

import { ask } from "./api.js";
import { SHARD_AWAY } from "./board.js";
import { answered, badge, section, unavailable } from "./parts.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { PANEL_ROWS, SteadyRows, panelPage, panelPager } from "./rows.js";
import { clock, period } from "./time.js";

/** @import { Row } from "./parts.js" */
/** @import { Incident } from "./types.js" */

/** @type {Record<string, string>} */
export const KINDS = {
  breach: "Breaches",
  limits: "Agents beyond their limits",
  contradiction: "Contradicted Clears",
  blocked: "Squads that block",
  lost: "Lost evidence",
  too_close: "Too close to call",
  parked: "Broken if a parked agent stayed",
};

/** @type {Record<string, [state: string, word: string]>} */
const LOOKS = {
  breach: ["violation", "Breach"],
  limits: ["violation", "Limits"],
  contradiction: ["contradicted", "Contradicted"],
  blocked: ["risk", "Blocked"],
  lost: ["risk", "Evidence lost"],
  too_close: ["risk", "Too close"],
  parked: ["risk", "Parked"],
};

/** @param {Incident} incident */
export function incidentBadge({ kind, pending }) {
  const [state, word] = LOOKS[kind] ?? ["risk", kind];
  return badge(pending ? state : "over", word);
}

/** @param {Incident} incident */
export function incidentTitle({ kind, rule, place, squad }) {
  return squad ?? (kind === "limits" ? `${place}` : `${rule} at ${place}`);
}

/** @param {Incident} incident @returns {Row} */
export function incidentRow(incident) {
  const { id, from, to, open, resolved, acknowledged, episode, renewed } = incident;
  const when = open
    ? `from ${clock(from)}`
    : `${resolved ? "over" : "closed"}, ${period(from, to)}`;
  const again =
    (episode > 1 && renewed ? ", has happened again" : "") +
    (incident.pending && !open ? ", not acknowledged" : "");
  return {
    key: id,
    title: [incidentBadge(incident), incidentTitle(incident)],
    text: when + (acknowledged ? `, acknowledged by ${acknowledged.who}` : again),
    subject: { incident: id },
  };
}

/** The incidents of a place, an agent or a squad, newest first. @param {Record<string, string>} of */
export function incidentsOf(of) {
  const page = panelPage("incidents");
  const query = { ...of, offset: page * PANEL_ROWS, limit: PANEL_ROWS };
  const found = poll(["incidents", query], {
    load: () => ask("incidents", query),
    pauseMs: () => 3000,
  });
  return section(
    "Its incidents",
    answered(found, ({ incidents, total, unavailable_shards: away }) => [
      away.length > 0 &&
        unavailable({ problem: `${SHARD_AWAY}, so some may be missing`, answeredAt: 0 }),
      h(SteadyRows, { rows: incidents.map(incidentRow), empty: away.length ? "" : "None." }),
      panelPager("incidents", page, total),
    ]),
  );
}

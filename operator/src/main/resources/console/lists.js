// The header and the lists: what is broken, what might be, and whom to chase.

import { age, badge, clock, counted, element, fill, part, row } from "./page.js";

/** @import { Board } from "./board.js" */
/** @import { Detail } from "./detail.js" */
/** @import { Blocker, Incident, Situation, Status } from "./types.js" */

const MOST_ROWS = 100;

/** @type {Record<string, string>} */
const CAUSES = {
  silent: "jammed or silent",
  replaying: "replaying",
  strayed: "beyond its limits",
  wrong_digest: "wrong digest",
  two_accounts: "two accounts",
  blind: "blind",
  no_fix: "no fix",
  declared_lost: "declared lost",
  expired: "expired",
  future_dated: "clock ahead",
  flooding: "flooding",
  bad_signature: "bad signature",
  other_mission: "another mission",
};

/** @param {string} cause */
export function causeWords(cause) {
  return CAUSES[cause] ?? cause.replaceAll("_", " ");
}

/** @param {Board} board @param {Status | undefined} status */
export function showRules(board, status) {
  const byRule = Map.groupBy(board.places.values(), (place) => place.rule);
  fill(
    "rules",
    (status?.rules ?? []).map((sofar) => {
      const states = Map.groupBy(byRule.get(sofar.rule) ?? [], (place) => board.stateOf(place));
      const count = (/** @type {string} */ state) => states.get(state)?.length ?? 0;
      const worst =
        ["violation", "contradicted", "risk", "unknown"].find(count) ??
        (byRule.has(sofar.rule) ? "clear" : sofar.answer);
      const state = sofar.contradicted && worst === "clear" ? "contradicted" : worst;
      const now = byRule.has(sofar.rule)
        ? `now ${count("violation")} broken, ${count("risk") + count("unknown")} unknown; `
        : "";
      return element(
        "div",
        {},
        badge(state),
        sofar.rule,
        element("small", {}, `${now}${counted(sofar.violation, "Violation")} so far`),
      );
    }),
  );
  part("feed").textContent = !board.heardMs
    ? "Connecting"
    : board.stale
      ? `No feed for ${age(Date.now() - board.heardMs)}`
      : board.nowMs >= board.mission.ends_ms
        ? "The mission has ended"
        : `Live, ${clock(board.nowMs)} UTC`;
}

/** @param {{incidents: Incident[], total: number}} page @param {Detail} detail */
export function showIncidents({ incidents, total }, detail) {
  part("incident-count").textContent =
    total > incidents.length ? `newest ${incidents.length} of ${total}` : String(total);
  const urgency = (/** @type {Incident} */ incident) =>
    Number(!incident.resolved) + Number(!incident.acknowledged) / 2;
  fill(
    "incidents",
    incidents
      .toSorted((a, b) => urgency(b) - urgency(a))
      .map((incident) =>
        row(
          [incidentBadge(incident), `${incident.rule} at ${incident.place}`],
          `from ${clock(incident.from)}${incident.acknowledged ? `, acknowledged by ${incident.acknowledged.who}` : ""}`,
          () => detail.showIncident(incident.id),
        ),
      ),
    "None.",
  );
}

/** @param {Incident} incident */
export function incidentBadge(incident) {
  if (incident.resolved) return badge("over", "Over");
  return badge(
    incident.kind === "contradiction" ? "contradicted" : incident.squad ? "risk" : "violation",
  );
}

/** @param {Board} board @param {Detail} detail */
export function showUnknowns(board, detail) {
  const unknowns = [...board.places.values()].flatMap((place) => place.unknown ?? []);
  const atRisk = unknowns.filter((verdict) => verdict.at_risk);
  part("unknown-count").textContent =
    `${counted(unknowns.length, "place")}, ${atRisk.length} at risk`;
  fill(
    "unknowns",
    [...atRisk, ...unknowns.filter((verdict) => !verdict.at_risk)]
      .slice(0, MOST_ROWS)
      .map((verdict) => {
        const agents = [...new Set(verdict.missing.map((missing) => missing.agent))];
        const awaited = `${verdict.evidence === "lost" ? "lost by" : "waits for"} ${agents.slice(0, 3).join(", ")}${agents.length > 3 ? ` and ${agents.length - 3} more` : ""}`;
        return row(
          [badge(verdict.at_risk ? "risk" : "unknown"), `${verdict.rule} at ${verdict.place}`],
          awaited,
          () => detail.showPlace(verdict.rule, verdict.place),
        );
      }),
    "None.",
  );
}

/** @param {Status} status @param {Detail} detail */
export function showBlockers(status, detail) {
  const problems = new Map(status.problems.map((problem) => [problem.agent, problem.cause]));
  const behind = status.nodes.filter((node) => node.state !== "serving").length > 1;
  const causeOf = (/** @type {Blocker} */ { agent, missing }) => {
    const cause = missing[0]?.cause ?? "silent";
    return cause !== "silent"
      ? causeWords(cause)
      : behind
        ? "monitor behind"
        : causeWords(problems.get(agent) ?? cause);
  };
  const blocked = (/** @type {Blocker[]} */ group) =>
    group.reduce((sum, blocker) => sum + blocker.places, 0);
  const groups = [
    ...Map.groupBy(status.blockers, (blocker) => `${blocker.squad}: ${causeOf(blocker)}`),
  ];
  part("blocker-count").textContent = counted(status.blockers.length, "agent");
  fill(
    "blockers",
    groups
      .sort(([, a], [, b]) => blocked(b) - blocked(a))
      .slice(0, MOST_ROWS)
      .map(([name, group]) =>
        row(
          [name],
          `${counted(group.length, "agent")}; ${group[0].agent} blocks ${counted(group[0].places, "place")}`,
          () => detail.showBlockers(name, group),
        ),
      ),
    "Nobody.",
  );
}

/** @param {Situation} situation @param {Detail} detail */
export function showWarnings({ warnings }, detail) {
  fill(
    "warnings",
    warnings
      .toSorted((a, b) => b.used / b.breaks_at - a.used / a.breaks_at)
      .slice(0, MOST_ROWS)
      .map(({ rule, place, used, breaks_at }) =>
        row(
          [`${rule} at ${place}`],
          `at ${used.toLocaleString("en")}, and breaks at ${breaks_at.toLocaleString("en")}`,
          () => detail.showPlace(rule, place),
        ),
      ),
    "None.",
  );
}

/** @param {Status} status */
export function showNodes(status) {
  const short = status.short_of_copies.length;
  fill("nodes", [
    ...status.nodes.map((node) =>
      row(
        [
          badge(node.state === "serving" ? "clear" : "risk", node.state),
          node.node,
          element(
            "span",
            { className: "hint" },
            node.agents_connected === undefined
              ? ""
              : `, ${counted(node.agents_connected, "agent")}`,
          ),
        ],
        node.reason ?? node.awaited?.join("; ") ?? "",
      ),
    ),
    ...status.shards
      .filter((shard) => !shard.available)
      .map(({ shard }) => row([badge("unavailable"), `shard ${shard}`], "")),
    ...(short ? [row([`${counted(short, "squad")} short of copies`], "")] : []),
  ]);
}

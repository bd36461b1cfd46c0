// Signs in, then keeps the page up with the cluster.

import { ask, useToken } from "./api.js";
import { Board } from "./board.js";
import { Detail } from "./detail.js";
import {
  showBlockers,
  showIncidents,
  showNodes,
  showRules,
  showUnknowns,
  showWarnings,
} from "./lists.js";
import { FleetMap } from "./map.js";
import { part, row } from "./page.js";

/** @import { Mission, Situation, Status } from "./types.js" */

/**
 * Repeats a request, one at a time. A list whose request fails says so in place of old rows.
 * @param {number} pauseMs
 * @param {string[]} lists
 * @param {() => Promise<void>} refresh
 */
async function repeat(pauseMs, lists, refresh) {
  for (;;) {
    await refresh().catch((failure) =>
      lists.forEach((id) => part(id).replaceChildren(row(["Unavailable"], failure.message))),
    );
    await new Promise((resume) => setTimeout(resume, pauseMs));
  }
}

/** @param {string} token */
function signIn(token) {
  useToken(token);
  location.reload();
}

/** @param {Mission} mission */
function run(mission) {
  document.title = part("mission").textContent = mission.mission;
  const board = new Board(mission);
  const map = new FleetMap(board, (rule, place) => detail.showPlace(rule, place));
  /** @type {Detail} */
  const detail = new Detail(board, map);
  /** @type {Status | undefined} */
  let status;
  board.follow();
  repeat(3000, ["warnings"], async () => {
    /** @type {Situation} */
    const situation = await ask("situation");
    if (situation.version > mission.version) location.reload();
    board.offsetMs = situation.now_ms - Date.now();
    detail.agents = new Map(situation.agents.map((agent) => [agent.agent, agent]));
    map.placeAgents(situation.agents);
    showWarnings(situation, detail);
  });
  repeat(4000, ["blockers", "nodes"], async () => {
    status = /** @type {Status} */ (await ask("cluster"));
    board.shardAway = status.shards.some((shard) => !shard.available);
    showBlockers(status, detail);
    showNodes(status);
  });
  repeat(1000, ["incidents"], async () =>
    showIncidents(
      await ask("incidents", { kind: "breach,limits,contradiction", limit: 200 }),
      detail,
    ),
  );
  repeat(500, [], async () => {
    document.body.classList.toggle("stale", board.stale);
    showRules(board, status);
    showUnknowns(board, detail);
    map.colourPlaces();
  });
  repeat(1000, [], async () =>
    map.growReach(status?.blockers.flatMap(({ agent }) => detail.agents.get(agent) ?? []) ?? []),
  );
  onhashchange = () => {
    const incident = new URLSearchParams(location.hash.slice(1)).get("incident");
    if (incident) detail.showIncident(incident);
  };
  dispatchEvent(new HashChangeEvent("hashchange"));
}

const fragment = new URLSearchParams(location.hash.slice(1));
if (fragment.has("token")) {
  useToken(fragment.get("token") ?? "");
  fragment.delete("token");
  history.replaceState(null, "", `#${fragment}`);
}
part("logout").onclick = () => signIn("");
part("login").onsubmit = (submitted) => {
  submitted.preventDefault();
  signIn(/** @type {HTMLInputElement} */ (part("token")).value.trim());
};
ask("map").then(run, (failure) => (part("feed").textContent = failure.message));

// What the console knows of the mission now. Every view is drawn from it.

import { ask } from "./api.js";
import { LIMITS, SHARD_AWAY, keyOf } from "./board.js";
import { poll } from "./poll.js";
import { byName, someOf } from "./words.js";

/** @import { Board } from "./board.js" */
/** @import { Answer } from "./poll.js" */
/** @import { Incident, Place, Shard, Situation, Status, ToDo } from "./types.js" */

const LARGEST_PAGE = 20_000;

/** The last status that had some shard. One with none reads as if nothing had happened. */
const known = { value: /** @type {Status | undefined} */ (undefined), answeredAt: 0 };

/** With the breaches that have ended unacknowledged. Those that nobody has acknowledged come first. */
export function openIncidents() {
  return poll(["open incidents"], {
    async load() {
      /** @type {Map<string, Incident>} */
      const open = new Map();
      /** @type {Shard[]} */
      const away = [];
      /** @type {ToDo[]} */
      let toDo = [];
      for (let offset = 0; offset !== null; ) {
        const page = await ask("incidents", { pending: true, offset, limit: LARGEST_PAGE });
        for (const incident of page.incidents) open.set(incident.id, incident);
        away.push(...page.unavailable_shards);
        toDo = page.to_do;
        offset = page.next_offset;
      }
      const sorted = [...open.values()].sort((a, b) => +!!a.acknowledged - +!!b.acknowledged);
      return Object.assign(sorted, { away, toDo });
    },
    pauseMs: (open) => (document.hidden ? 5000 : 1000) + 2 * open.length,
  });
}

export function health() {
  return poll(["health"], {
    async load() {
      /** @type {Status} */
      const status = await ask("attention");
      if (status.shards.some((shard) => shard.available))
        Object.assign(known, { value: status, answeredAt: performance.now() });
      return status;
    },
    pauseMs: () => 4000,
  });
}

/**
 * A question can hang for some seconds before it fails. The feed tells sooner.
 * @template T
 * @param {Answer<T>} answer
 * @param {Board} board
 * @returns {Answer<T>}
 */
function whileLive({ value, answeredAt, problem: own }, board) {
  const problem = board.problem || own;
  return { value, answeredAt, problem, fresh: problem ? undefined : value };
}

/** @param {Board} board */
function situation(board) {
  return poll(["situation"], {
    async load() {
      /** @type {Situation} */
      let page = await ask("situation");
      const { now_ms, agents, warnings, unavailable_shards: away } = page;
      while (page.next_offset) {
        page = await ask("situation", { offset: page.next_offset });
        agents.push(...page.agents);
        away.push(...page.unavailable_shards);
      }
      const dueMs = board.dueBy(now_ms);
      const inService = new Map(agents.map((agent) => [agent.agent, agent]));
      for (const { agent, lost_ms = Infinity } of board.mission.agents)
        if (lost_ms < dueMs) inService.delete(agent);
      const late = [...inService.values()].filter((agent) => agent.sealed_ms < dueMs);
      return { agents: inService, late, warnings, away };
    },
    pauseMs: ({ agents }) => 2000 + agents.size,
  });
}

/** On a regional cluster a shard's name begins with its region's. @param {string[]} shards */
function awayWords(shards) {
  return shards.length === 1
    ? `shard ${shards[0]} is away or has stopped deciding, so its places, agents and incidents are not known`
    : `shards ${someOf(shards)} are away or have stopped deciding, so their places, agents and incidents are not known`;
}

export class Present {
  /** The state of each place that has a window due, by its key. @type {Map<string, string>} */
  states = new Map();
  /** Those places, by rule and then state. @type {Map<string, Map<string, Place[]>>} */
  rules = new Map();

  /** @param {Board} board */
  constructor(board) {
    this.board = board;
    this.mission = board.mission;
    this.open = whileLive(openIncidents(), board);
    this.situation = whileLive(situation(board), board);
    this.health = health();
    const problem =
      this.health.problem ||
      (this.health.value && this.health.value !== known.value ? SHARD_AWAY : "");
    this.status = whileLive({ ...known, problem }, board);
    /** The shards of which some part of the page knows nothing. */
    this.away = new Set([
      ...board.away,
      ...board.unread,
      ...(this.open.value?.away ?? []),
      ...(this.situation.value?.away ?? []),
    ]);
    if (!board.live) this.away.clear();
    const counted =
      this.status.value?.whole !== false &&
      this.status.value?.shards.every(({ available }) => available) !== false;
    /** What the lists lack while the rest of the page is live, or empty. */
    this.partial = this.away.size
      ? awayWords([...this.away].map(String).sort(byName))
      : counted
        ? ""
        : SHARD_AWAY;
    const contradicted = new Set(
      this.open.value
        ?.filter(({ kind }) => kind === "contradiction")
        .map(({ rule = "", place = "" }) => keyOf(rule, place)),
    );
    const { dueMs } = board;
    for (const [key, place] of board.heardAt ? board.places : []) {
      const recorded = board.stateOf(place, dueMs, this.away.has(place.shard));
      const state = recorded !== "violation" && contradicted.has(key) ? "contradicted" : recorded;
      if (!state) continue;
      this.states.set(key, state);
      const byState = this.rules.get(place.rule) ?? new Map();
      const places = byState.get(state) ?? [];
      places.push(place);
      this.rules.set(place.rule, byState.set(state, places));
    }
  }

  /** Whether a green place can be believed: an open contradiction would change its colour. */
  get live() {
    return this.board.live && this.open.fresh !== undefined;
  }

  /** @param {string} state */
  placesThatAre(state) {
    return [...this.rules.values()].flatMap((byState) => byState.get(state) ?? []);
  }

  /** How many of a rule's places, or for `limits` agents, are in each state. @param {string} rule */
  countsOf(rule) {
    const byState = [...(this.rules.get(rule) ?? [])];
    const counts = new Map(byState.map(([state, places]) => [state, places.length]));
    const fleet = this.situation.value;
    if (rule === LIMITS && fleet && this.board.heardAt && this.begun) {
      const isBroken = (/** @type {{agent: string}} */ { agent }) =>
        this.states.has(keyOf(LIMITS, agent));
      const isHeard = (/** @type {{agent: string}} */ { agent }) =>
        !this.away.has(this.board.shardOf(LIMITS, agent));
      const unheard = this.mission.agents.filter((agent) => !isHeard(agent) && !isBroken(agent));
      counts.set("unavailable", unheard.length);
      const late = fleet.late.filter((agent) => isHeard(agent) && !isBroken(agent)).length;
      counts.set("unknown", late);
      // An agent that has left the fleet may still break its limits.
      const kept = [...fleet.agents.values()].filter(
        (agent) => isHeard(agent) && !isBroken(agent),
      ).length;
      counts.set("clear", kept - late);
    }
    return new Map([...counts].filter(([, count]) => count));
  }

  /** Whether any window is due yet. */
  get begun() {
    return this.board.dueMs > this.mission.starts_ms;
  }

  /** An agent's last sealed fix, as far as it is known. @param {string} name */
  agent(name) {
    return this.situation.value?.agents.get(name);
  }
}

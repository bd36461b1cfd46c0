// The present state of every place, kept up with the feed.

import { Failure, ask, records, stream } from "./api.js";
import { outdateBy, pause } from "./poll.js";
import { redrawSoon } from "./redraw.js";
import { msSince, nowMs } from "./time.js";

/** @import { Brief, BriefRun, Mission, Missing, Place, Shard } from "./types.js" */

/** A verdict is due this long after its window's end; the feed has named it Unknown by then. */
const DUE_MS = 2500;
export const STALE_MS = 3000;
const FIRST_RETRY_MS = 500;
const LAST_RETRY_MS = 8000;

/** With a fleet dark, every place has hundreds of blockers, and listing them burdens the shards. */
const MOST_NAMED = 1000;

/** After a longer silence, reading the present is less work than catching up. */
const RESUME_MS = 60_000;

export const LIMITS = "limits";
export const SHARD_AWAY = "a shard that decides verdicts is away or has stopped";

/** @param {string} rule @param {string} place */
export function keyOf(rule, place) {
  return JSON.stringify([rule, place]);
}

/** @param {BriefRun} run @returns {Brief[]} */
function eachPlace({ places, ...shared }) {
  // An unavailable record is not brief, and tells nothing.
  return (places ?? []).map((place) => ({ ...shared, place }));
}

export class Board {
  /** By key. An agent is a place of `limits` once it has broken them. @type {Map<string, Place>} */
  places = new Map();
  /** When the feed was last heard with some shard in it, by the steady clock. */
  heardAt = 0;
  /** The shards that the feed does not hear. @type {Set<Shard>} */
  away = new Set();
  /** The shards whose places could not be read. @type {Set<Shard>} */
  unread = new Set();
  failure = "";
  stopped = false;

  /** @param {Mission} mission @param {Board} [earlier] is shown as out of date until this one is heard */
  constructor(mission, earlier) {
    this.mission = mission;
    for (const { rule, place, to_ms } of mission.former_places) this.add(rule, place, 0, to_ms);
    for (const { rule, place, from_ms, limit } of mission.features.map((one) => one.properties)) {
      const redefined = this.places.has(keyOf(rule, place));
      this.add(rule, place, redefined ? 0 : from_ms, Infinity).limit = limit;
    }
    if (earlier?.heardAt) {
      this.places = earlier.places;
      this.heardAt = Math.min(earlier.heardAt, performance.now() - STALE_MS);
      this.failure = "this page has been away, and is asking again";
    }
  }

  /** @param {string} rule @param {string} name @param {number} fromMs @param {number} toMs */
  add(rule, name, fromMs, toMs) {
    /** @type {Place} */
    const place = {
      rule,
      place: name,
      shard: this.shardOf(rule, name),
      fromMs,
      toMs,
      violatedMs: 0,
    };
    this.places.set(keyOf(rule, name), place);
    return place;
  }

  /** @param {string} rule @param {string} place */
  shardOf(rule, place) {
    const ofRule = this.mission.shard_of[rule] ?? {};
    return Object.hasOwn(ofRule, place) ? ofRule[place] : 0;
  }

  get allAway() {
    return this.away.size >= this.mission.shards;
  }

  /** Whether the feed is current for some shard. */
  get live() {
    return this.heardAt > 0 && msSince(this.heardAt) < STALE_MS && !this.allAway;
  }

  /** Why it is not live, unless it is only starting. */
  get problem() {
    if (this.live) return "";
    if (this.failure || this.allAway) return this.failure || SHARD_AWAY;
    return this.heardAt ? "this node has stopped sending verdicts" : "";
  }

  /** The end of the last window that was due at a time. @param {number} atMs */
  dueBy(atMs) {
    const { window_ms: window, ends_ms: ends } = this.mission;
    return Math.min(ends, Math.floor((atMs - DUE_MS) / window) * window);
  }

  /** It stands still while the feed is silent, so that the last known state stays. */
  get dueMs() {
    return this.dueBy(nowMs() - (this.heardAt ? msSince(this.heardAt) : 0));
  }

  /**
   * Whether all that an agent owed at a time was markers that were not due yet.
   * @param {Missing} missing
   * @param {number} atMs
   */
  isOnTime({ cause, since }, atMs) {
    return cause === "silent" && Date.parse(since) >= this.dueBy(atMs);
  }

  /**
   * Clear only if the due window is; a place with no record for it is Unknown.
   * @param {Place} place
   * @param {number} dueMs
   * @param {boolean} unheard whether its shard is unavailable
   * @returns {string} empty if no window of the place is due
   */
  stateOf({ rule, fromMs, toMs, violatedMs, latest }, dueMs, unheard) {
    if (violatedMs > 0 && violatedMs >= dueMs) return "violation";
    if (rule === LIMITS || dueMs > toMs) return "";
    if (unheard && fromMs <= nowMs()) return "unavailable";
    if (dueMs <= Math.max(fromMs, this.mission.starts_ms)) return "";
    if (latest?.answer === "unknown") return latest.at_risk ? "risk" : "unknown";
    if (latest?.answer !== "clear" || Date.parse(latest.to) < dueMs) return "unknown";
    if (latest.contradicted) return "contradicted";
    return latest.evidence === "lost" ? "unknown" : "clear";
  }

  /** @param {Brief} verdict */
  accept(verdict) {
    const { rule, place: name, answer } = verdict;
    const toMs = Date.parse(verdict.to);
    const place = this.places.get(keyOf(rule, name)) ?? this.add(rule, name, 0, 0);
    if (answer === "violation") place.violatedMs = Math.max(place.violatedMs, toMs);
    if (!place.latest || toMs >= Date.parse(place.latest.to)) place.latest = verdict;
  }

  /** Follows the feed until it is stopped, resuming from its cursor after any failure. */
  async follow() {
    let cursor = "";
    let retryMs = FIRST_RETRY_MS;
    while (!this.stopped) {
      try {
        cursor ||= await this.load();
        for await (const line of stream("feed", { cursor, format: "brief", pause: "200ms" })) {
          if (this.stopped) return;
          cursor = line.heartbeat?.cursor ?? line.cursor ?? cursor;
          retryMs = FIRST_RETRY_MS;
          this.hear(line);
          // The feed tells only of changes, so a shard that returns must first be read.
          if (line.heartbeat && [...this.unread].some((shard) => !this.away.has(shard))) {
            cursor = "";
            await pause(FIRST_RETRY_MS);
            break;
          }
        }
      } catch (thrown) {
        this.failure = /** @type {Error} */ (thrown).message;
        const refused = thrown instanceof Failure && thrown.status === 400;
        if (refused || msSince(this.heardAt) > RESUME_MS) cursor = "";
        await pause(retryMs);
        retryMs = Math.min(2 * retryMs, LAST_RETRY_MS);
      }
    }
  }

  /** @param {BriefRun & {heartbeat?: {unavailable_shards?: number[]}}} line */
  hear(line) {
    if (line.heartbeat) {
      // Other shards' records keep coming while one is away. A heartbeat tells of each change.
      this.away = new Set(line.heartbeat.unavailable_shards);
    } else {
      for (const verdict of eachPlace(line)) {
        this.accept(verdict);
        outdateBy(verdict);
      }
    }
    if (!this.allAway) this.heardAt = performance.now();
    this.failure = "";
    redrawSoon();
  }

  /** Reads the latest windows, and returns the cursor from which the feed takes over. */
  async load() {
    const { cursor, unavailable_shards } = await ask("cursor", { at: "now" });
    const dueMs = this.dueBy(nowMs());
    /** @type {(BriefRun & Brief)[]} */
    const found = await records("verdicts", { from: dueMs - 1, missing: false, format: "brief" });
    const unread = new Set(unavailable_shards);
    for (const { answer, rule, place } of found)
      if (answer === "unavailable") unread.add(this.shardOf(rule, place));
    if (unread.size >= this.mission.shards) throw new Failure(SHARD_AWAY);
    this.unread = unread;
    const isUnknown = (/** @type {Brief} */ { answer }) => answer === "unknown";
    for (const verdict of found.flatMap(eachPlace)) {
      if (!isUnknown(verdict)) this.accept(verdict);
      else if (Date.parse(verdict.from) < dueMs)
        this.accept({
          ...verdict,
          to: new Date(Math.min(dueMs, Date.parse(verdict.to))).toISOString(),
        });
    }
    const unknown = [...this.places.values()]
      .flatMap(({ latest }) => latest ?? [])
      .filter(isUnknown);
    // Without names, these Unknowns stand as at risk until the feed repeats them.
    if (unknown.length && unknown.length <= MOST_NAMED)
      this.nameBlockers(new Set(unknown), dueMs).catch(() => {});
    return cursor;
  }

  /** Replaces those of the records that are still the latest. */
  async nameBlockers(/** @type {Set<Brief | undefined>} */ nameless, /** @type {number} */ dueMs) {
    const found = await records("verdicts", { from: dueMs - 1, to: dueMs, format: "brief" });
    for (const verdict of found.filter(({ answer }) => answer === "unknown").flatMap(eachPlace)) {
      const place = this.places.get(keyOf(verdict.rule, verdict.place));
      if (nameless.has(place?.latest)) this.accept(verdict);
    }
  }
}

// The present state of every place, kept up with the feed.

import { ask, stream } from "./api.js";

/** @import { Mission, Place, Verdict } from "./types.js" */

/** A verdict is due this long after its window's end; the feed has named it Unknown by then. */
const DUE_MS = 2500;
const STALE_MS = 3000;

/** @param {Verdict} verdict */
export function stateOf(verdict) {
  if (verdict.contradicted) return "contradicted";
  return verdict.answer === "unknown" && verdict.at_risk ? "risk" : verdict.answer;
}

/** @param {string} rule @param {string} place */
export function keyOf(rule, place) {
  return JSON.stringify([rule, place]);
}

export class Board {
  /** @type {Map<string, Place>} */
  places = new Map();
  heardMs = 0;
  /** The node's clock minus this browser's. */
  offsetMs = 0;

  /** @param {Mission} mission */
  constructor(mission) {
    this.mission = mission;
    for (const { properties } of mission.features) {
      this.places.set(keyOf(properties.rule, properties.place), {
        ...properties,
        settledMs: 0,
        clearMs: 0,
        violatedMs: 0,
        contradicted: false,
      });
    }
  }

  get nowMs() {
    return Date.now() + this.offsetMs;
  }

  get stale() {
    return Date.now() - this.heardMs > STALE_MS;
  }

  /** The end of the last window that was due when the feed was last heard. */
  get dueMs() {
    const { window_ms: window, ends_ms: ends } = this.mission;
    return Math.min(ends, Math.floor((this.heardMs + this.offsetMs - DUE_MS) / window) * window);
  }

  /**
   * Clear only if the due window is; a place with no record for it is Unknown.
   * @param {Place} place
   * @returns {string}
   */
  stateOf(place) {
    if (place.violatedMs >= this.dueMs && place.violatedMs > 0) return "violation";
    if (place.contradicted) return "contradicted";
    if (place.clearMs >= this.dueMs && place.clearMs > 0) return "clear";
    return place.unknown?.at_risk ? "risk" : "unknown";
  }

  /** @param {Verdict} verdict */
  accept(verdict) {
    const place = this.places.get(keyOf(verdict.rule, verdict.place));
    const toMs = Date.parse(verdict.to);
    if (!place || verdict.answer === "unavailable") return;
    if (verdict.answer === "violation") place.violatedMs = Math.max(place.violatedMs, toMs);
    else if (verdict.contradicted) place.contradicted = true;
    else if (verdict.answer === "clear") place.clearMs = Math.max(place.clearMs, toMs);
    else if (toMs > place.settledMs) place.unknown = verdict;
    if (verdict.evidence !== "incomplete") {
      place.settledMs = Math.max(place.settledMs, toMs);
      if (place.unknown && place.unknown !== verdict && Date.parse(place.unknown.to) <= toMs)
        delete place.unknown;
    }
  }

  /** Follows the feed for good, resuming from its cursor after any failure. */
  async follow() {
    let cursor = "";
    for (;;) {
      try {
        cursor ||= await this.load();
        await stream("feed", { cursor }, (line) => {
          cursor = line.heartbeat?.cursor ?? line.cursor ?? cursor;
          if (!line.heartbeat) this.accept(line);
          if (!line.heartbeat?.unavailable_shards?.length && !this.shardAway)
            this.heardMs = Date.now();
        });
      } catch {
        // The header shows how long the feed has been silent.
        await new Promise((resume) => setTimeout(resume, 1000));
      }
    }
  }

  /** Other shards' records keep coming while one is away, so the status has to say so. */
  shardAway = false;

  /** Reads the latest windows, and returns the cursor from which the feed takes over. */
  async load() {
    const { cursor } = await ask("cursor", { at: "now" });
    const { window_ms: window, ends_ms: ends } = this.mission;
    const dueMs = Math.min(ends, Math.floor((this.nowMs - DUE_MS) / window) * window);
    await stream(
      "verdicts",
      { from: dueMs - 1, to: dueMs },
      (line) => line.heartbeat || this.accept(line),
    );
    await stream(
      "verdicts",
      { from: dueMs, missing: "false" },
      (line) => line.heartbeat || line.answer === "unknown" || this.accept(line),
    );
    return cursor;
  }
}

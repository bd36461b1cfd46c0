// An incident's reconstruction, and what it says of any moment.

import { age, clock, nowMs } from "./time.js";
import { STATES, causeWords, figure, stateOf } from "./words.js";

/** @import { Reconstruction, Told } from "./types.js" */

/** For the agents that the incident names. None is a verdict's colour. */
const COLOURS = ["#1a56b0", "#00838f", "#c2338a", "#4338ca", "#6d4c41", "#0288d1"];
const BYSTANDER = "#64748b";
const PAUSE_MS = 60_000;

/** @typedef {Told & {fromMs: number, toMs: number, geometry: GeoJSON.Geometry?, points: L.LatLng[]}} Part */
/** @typedef {{name: string, named: boolean, colour: string, stretches: Part[]}} Mover */
/** @typedef {{ms: number, state: string, word: string, text: string, far?: boolean}} Moment */

/** @param {GeoJSON.Geometry?} geometry */
function pointsOf(geometry) {
  const line = geometry?.type === "LineString" ? geometry.coordinates : [];
  const all = geometry?.type === "Point" ? [geometry.coordinates] : line;
  return all.map(([lon, lat]) => L.latLng(lat, lon));
}

export class Scene {
  /**
   * @param {Reconstruction} told
   * @param {number} dueMs a later window is not Unknown for want of anything
   */
  constructor(told, dueMs) {
    const parts = told.features.map(({ geometry, properties }) => ({
      ...properties,
      geometry,
      points: pointsOf(geometry),
      fromMs: Date.parse(properties.from),
      toMs: Date.parse(properties.to),
    }));
    /** @param {string} kind @returns {Part[]} */
    const all = (kind) => parts.filter(({ feature }) => feature === kind);
    this.told = told;
    this.readMs = nowMs();
    this.fromMs = Date.parse(told.from);
    this.toMs = Date.parse(told.to);
    this.places = all("place");
    this.verdicts = all("verdict").filter((one) => one.answer !== "unknown" || one.fromMs < dueMs);
    this.dueMs = dueMs;
    this.pieces = all("piece");
    this.jams = all("jam");
    this.doubts = all("doubt");
    let coloured = 0;
    /** @type {Mover[]} */
    this.movers = [...Map.groupBy(all("track"), ({ agent }) => agent)].map(([name, stretches]) => {
      const { named = false } = stretches[0];
      const colour = named ? COLOURS[coloured++ % COLOURS.length] : BYSTANDER;
      return { name, named, colour, stretches };
    });
    this.moments = this.listMoments();
  }

  /** Those that hold at that time. The period's end counts as its last instant. @param {Part[]} parts @param {number} ms */
  during(parts, ms) {
    const instant = Math.min(ms, this.toMs - 1);
    return parts.filter(({ fromMs, toMs }) => fromMs <= instant && instant < toMs);
  }

  /** @param {number} ms */
  stateAt(ms) {
    const [verdict] = this.during(this.verdicts, ms);
    return verdict ? stateOf(verdict) : "";
  }

  /** When the verdict that the incident's page explains had its pieces. @param {number} windowMs */
  provedMs(windowMs) {
    const { explain, from } = this.told.incident;
    const atMs = Date.parse(explain?.at ?? from);
    const piece = this.moments.findLast(({ word, ms }) => word === "Piece" && ms < atMs + windowMs);
    return Math.max(atMs, piece?.ms ?? 0);
  }

  /** Each agent's like pieces, parted where it paused or a Violation ended. */
  bouts() {
    const broken = this.verdicts.filter(({ answer }) => answer === "violation");
    const ends = broken.map(({ toMs }) => toMs).filter((ms, i) => ms !== broken[i + 1]?.fromMs);
    const alike = Map.groupBy(this.pieces, (one) =>
      JSON.stringify([one.agent, one.type, one.kind, one.further]),
    );
    /** @type {Part[][]} */
    const bouts = [];
    for (const pieces of alike.values()) {
      let lastMs = -Infinity;
      for (const piece of pieces) {
        const ended = ends.some((ms) => lastMs < ms && ms <= piece.fromMs);
        if (ended || piece.fromMs - lastMs > PAUSE_MS) bouts.push([]);
        bouts.at(-1)?.push(piece);
        lastMs = piece.fromMs;
      }
    }
    return bouts;
  }

  /** What is worth stopping at, in order. @returns {Moment[]} */
  listMoments() {
    return [
      ...this.verdicts
        .filter((one, i, all) =>
          i ? stateOf(one) !== stateOf(all[i - 1]) : stateOf(one) !== "clear",
        )
        .map((one) => ({
          ms: Math.max(one.fromMs, this.fromMs),
          state: stateOf(one),
          word: STATES[stateOf(one)],
          text: `${one.place}, ${one.fromMs > this.fromMs ? "from this window" : "as this period begins"}`,
        })),
      ...this.places.slice(1).map(({ fromMs, place }) => ({
        ms: fromMs,
        state: "",
        word: "Change",
        text: `${place} has new terms`,
      })),
      ...this.bouts().map((share) => ({
        ms: share[0].fromMs,
        state: "piece",
        word: share[0].further ? "Further piece" : "Piece",
        text:
          pieceWords(share[0]) + (share.length > 1 ? `, the first of ${figure(share.length)}` : ""),
      })),
      ...this.jams.map((jam) => this.lapse(jam, "risk", "Jam")),
      ...this.doubts.map((doubt) => this.lapse(doubt, "unknown", "Doubt")),
    ].sort((a, b) => a.ms - b.ms);
  }

  /**
   * A jam or a doubt is listed at its own start, which may be before the period's.
   * @param {Part} part @param {string} state @param {string} word @returns {Moment}
   */
  lapse({ agent, cause = "", fromMs, toMs, ended }, state, word) {
    const length =
      ended === false
        ? `over ${age(toMs - fromMs)}, beyond ${clock(toMs)}`
        : `${age(toMs - fromMs)}, until ${clock(toMs)}`;
    const far = this.movers.every(({ name }) => name !== agent);
    return { ms: fromMs, state, word, text: `${agent}, ${causeWords(cause)} for ${length}`, far };
  }
}

/** @param {Part} piece */
export function pieceWords({ agent, type, kind, amount }) {
  if (type === "collect") return `${agent} collected ${kind}`;
  if (type === "emit") return `${agent} emitted ${figure(amount ?? 0)}`;
  return type === "position" ? `${agent} was there` : `${agent} logged ${type}`;
}

/**
 * Where an agent's track has it at a time, or last had it. Undefined before its first fix.
 * @param {Mover} mover @param {number} ms @param {number} trailMs
 */
export function whereabouts({ stretches }, ms, trailMs) {
  const stretch = stretches.findLast(({ fromMs }) => fromMs <= ms);
  if (!stretch) return undefined;
  const { times = [], points } = stretch;
  const i = times.findLastIndex((time) => time <= ms);
  // An agent that did not move has one point for all its times.
  const [last = points[0], next = last] = points.slice(i, i + 2);
  const share = next === last ? 0 : (ms - times[i]) / (times[i + 1] - times[i]);
  const at = L.latLng(
    last.lat + share * (next.lat - last.lat),
    last.lng + share * (next.lng - last.lng),
  );
  const first = times.findLastIndex((time) => time < ms - trailMs) + 1;
  return { at, ageMs: Math.max(0, ms - stretch.toMs), trail: [...points.slice(first, i + 1), at] };
}

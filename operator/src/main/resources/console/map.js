// The map: places by verdict, agents, blockers' reach, and the pieces of a Violation.

import { keyOf } from "./board.js";
import { WORDS, element, part } from "./page.js";

/** @import { Board } from "./board.js" */
/** @import { Agent } from "./types.js" */

const MOST_MARKS = 300;
const AGENT = {
  radius: 1.2,
  stroke: false,
  fillColor: "#334155",
  fillOpacity: 0.6,
  interactive: false,
};
const REACH = {
  weight: 1,
  color: "#c25e00",
  opacity: 0.45,
  dashArray: "4 4",
  fill: false,
  interactive: false,
};

export class FleetMap {
  map = L.map(part("map"), {
    preferCanvas: true,
    attributionControl: false,
    zoomSnap: 0.25,
    maxZoom: 20,
  });
  marks = L.layerGroup().addTo(this.map);
  /** @type {Map<string, {layer: L.GeoJSON, colour: string}>} */
  places = new Map();
  /** @type {Map<string, L.CircleMarker>} */
  dots = new Map();
  /** @type {Map<string, L.Circle>} */
  rings = new Map();

  /** @param {Board} board @param {(rule: string, place: string) => void} choose */
  constructor(board, choose) {
    this.board = board;
    const all = L.featureGroup();
    for (const feature of board.mission.features) {
      const { rule, place } = feature.properties;
      const key = keyOf(rule, place);
      const layer = L.geoJSON(feature, {
        pointToLayer: (_, at) => L.circleMarker(at, { radius: 3 }),
      });
      layer.on("click", () => choose(rule, place));
      layer.bindTooltip(
        () => element("span", {}, `${rule} at ${place}: ${WORDS[this.stateAt(key)]}`),
        { sticky: true },
      );
      this.places.set(key, { layer: layer.addTo(all), colour: "" });
    }
    this.map.fitBounds(all.getBounds(), { padding: [20, 20] });
    all.addTo(this.map);
    // A large zone must not hide the cells and sites inside it.
    const extent = (/** @type {L.GeoJSON} */ layer) =>
      layer.getBounds().getNorth() - layer.getBounds().getSouth();
    [...this.places.values()]
      .sort((a, b) => extent(b.layer) - extent(a.layer))
      .forEach(({ layer }) => layer.bringToFront());
    L.control.scale({ imperial: false, position: "topright" }).addTo(this.map);
  }

  /** @param {string} key */
  stateAt(key) {
    const place = this.board.places.get(key);
    return place ? this.board.stateOf(place) : "unknown";
  }

  colourPlaces() {
    const style = getComputedStyle(document.body);
    const colours = new Map(
      Object.keys(WORDS).map((state) => [state, style.getPropertyValue(`--${state}`)]),
    );
    for (const [key, drawn] of this.places) {
      const state = this.stateAt(key);
      const colour = colours.get(state) ?? "";
      if (colour !== drawn.colour) {
        drawn.colour = colour;
        drawn.layer.setStyle({
          color: colour,
          weight: state === "clear" ? 0.7 : 2,
          fillOpacity: state === "clear" ? 0.08 : 0.3,
        });
      }
    }
  }

  /** @param {Agent[]} agents */
  placeAgents(agents) {
    for (const { agent, lat, lon } of agents) {
      if (lat === undefined || lon === undefined) continue;
      const dot = this.dots.get(agent) ?? L.circleMarker([lat, lon], AGENT).addTo(this.map);
      this.dots.set(agent, dot.getLatLng().equals([lat, lon]) ? dot : dot.setLatLng([lat, lon]));
    }
  }

  /** @param {Agent[]} blockers */
  growReach(blockers) {
    const gone = new Set(this.rings.keys());
    for (const blocker of blockers) {
      if (blocker.lat === undefined || blocker.lon === undefined) continue;
      const ring =
        this.rings.get(blocker.agent) ??
        L.circle([blocker.lat, blocker.lon], { ...REACH, radius: 1 }).addTo(this.map);
      this.rings.set(
        blocker.agent,
        ring.setLatLng([blocker.lat, blocker.lon]).setRadius(this.reachOf(blocker)),
      );
      gone.delete(blocker.agent);
    }
    for (const agent of gone) {
      this.rings.get(agent)?.remove();
      this.rings.delete(agent);
    }
  }

  /** In metres. @param {Agent} agent */
  reachOf(agent) {
    const silentMs = Math.min(this.board.nowMs, this.board.mission.ends_ms) - (agent.fix_ms ?? 0);
    return (agent.max_speed * Math.max(0, silentMs)) / 1000 + this.board.mission.position_error_m;
  }

  /**
   * Moves to a place, with a numbered mark for each of its pieces or blockers.
   * @param {string} key
   * @param {{lat?: number, lon?: number, label: string}[]} points
   */
  show(key, points) {
    this.marks.clearLayers();
    const place = this.places.get(key)?.layer.getBounds();
    const bounds = L.latLngBounds(place ? [place.getSouthWest(), place.getNorthEast()] : []);
    const centre = place?.getCenter();
    for (const [i, { lat, lon, label }] of points.slice(0, MOST_MARKS).entries()) {
      if (lat === undefined || lon === undefined) continue;
      if (centre)
        L.polyline([[lat, lon], centre], { color: "#1c2330", weight: 1, interactive: false }).addTo(
          this.marks,
        );
      const icon = L.divIcon({
        className: "mark",
        html: element("span", {}, String(i + 1)),
        iconSize: [18, 18],
      });
      L.marker([lat, lon], { icon })
        .bindTooltip(element("span", {}, label))
        .addTo(this.marks);
      bounds.extend([lat, lon]);
    }
    if (bounds.isValid())
      this.map.fitBounds(bounds, { padding: [140, 140], maxZoom: 18, animate: false });
  }
}

// The map: places by verdict, agents, blockers' reach, and what the panel is about.

import { showing } from "./address.js";
import { keyOf } from "./board.js";
import { badge } from "./parts.js";
import { h } from "./preact.js";
import { TiledMap, text } from "./tiles.js";
import { nowMs } from "./time.js";
import { STATES } from "./words.js";

/** @import { Present } from "./present.js" */
/** @import { Agent, Focus, Mission } from "./types.js" */

const MOST_MARKS = 300;

/** More rings than this hide the map. Those of the agents that block the most are drawn. */
const MOST_RINGS = 12;

/** Every change repaints the whole canvas. */
const PAINT_EVERY_MS = 500;
const INK = "#1c2330";
const AGENT = {
  radius: 1.2,
  stroke: false,
  fillColor: "#334155",
  fillOpacity: 0.6,
  interactive: false,
};
const BEACON = { radius: 4, color: "white", weight: 1, fillOpacity: 1, interactive: false };
const REACH = {
  weight: 1,
  color: "#c25e00",
  opacity: 0.45,
  dashArray: "4 4",
  fill: false,
  interactive: false,
};

export function legend() {
  return h(
    "div",
    { id: "legend" },
    ["violation", "contradicted", "risk", "unknown", "unavailable", "clear"].map((state) =>
      badge(state),
    ),
    h(
      "span",
      null,
      "Thick dashes: near its limit. Dots: agents. Rings: the worst blockers' reach.",
    ),
  );
}

export class FleetMap extends TiledMap {
  ground = L.featureGroup();
  marks = L.layerGroup().addTo(this.map);
  /** @type {Map<string, {layer: L.GeoJSON, state: string, near: boolean}>} */
  places = new Map();
  /** @type {Map<string, L.CircleMarker>} */
  dots = new Map();
  /** @type {Map<string, L.Circle>} */
  rings = new Map();
  /** From afar a broken place is a speck under its neighbours. @type {Map<string, L.Layer>} */
  beacons = new Map();
  /** @type {Mission | undefined} */
  mission;
  /** What is drawn, so that only changes cost anything. */
  drawn = { at: 0, live: false, agents: {}, focus: "", name: /** @type {string?} */ (null) };

  /** @param {Present} now @param {Focus & {name: string}} [focus] */
  show(now, focus) {
    const fresh = this.mission?.version !== now.mission.version;
    if (fresh) this.lay(now.mission);
    if (focus) this.mark(focus);
    const sameLook = !fresh && now.live === this.drawn.live;
    if (sameLook && performance.now() - this.drawn.at < PAINT_EVERY_MS) return;
    Object.assign(this.drawn, { at: performance.now(), live: now.live });
    this.colour(now);
    const agents = now.situation.value?.agents;
    if (agents && agents !== this.drawn.agents) {
      this.drawn.agents = agents;
      this.placeAgents(agents);
      this.growReach(now);
    }
  }

  /** @param {Mission} mission */
  lay(mission) {
    this.ground.clearLayers();
    this.places.clear();
    keepOnly(this.beacons, this.places);
    for (const feature of mission.features) {
      const { rule, place } = feature.properties;
      const layer = L.geoJSON(feature, {
        pointToLayer: (_, at) => L.circleMarker(at, { radius: 4 }),
      });
      const drawn = { layer: layer.addTo(this.ground), state: "", near: false };
      layer.on("click", () => (location.hash = showing({ rule, place })));
      const words = () =>
        `${STATES[drawn.state] ?? "no verdict"}${drawn.near ? ", near its limit" : ""}`;
      layer.bindTooltip(() => text(`${rule} at ${place}: ${words()}`), { sticky: true });
      this.places.set(keyOf(rule, place), drawn);
    }
    if (!this.mission) this.fit(this.ground.getBounds(), 0.05);
    this.mission = mission;
    this.ground.addTo(this.map);
    // A large zone must not hide the cells and sites inside it.
    [...this.places.values()]
      .map(({ layer }) => ({
        layer,
        extent: layer.getBounds().getNorth() - layer.getBounds().getSouth(),
      }))
      .sort((a, b) => b.extent - a.extent)
      .forEach(({ layer }) => layer.bringToFront());
  }

  /** @param {L.LatLngBounds} bounds @param {number} margin as a share of the bounds */
  fit(bounds, margin) {
    this.map.invalidateSize();
    if (bounds.isValid())
      this.map.fitBounds(bounds.pad(margin), { padding: [10, 30], maxZoom: 17, animate: false });
    else if (!this.mission) this.map.fitWorld();
  }

  /** @param {Present} now */
  colour(now) {
    const style = getComputedStyle(document.documentElement);
    const warned = new Set(
      now.situation.fresh?.warnings.map(({ rule, place }) => keyOf(rule, place)),
    );
    for (const [key, drawn] of this.places) {
      const recorded = now.states.get(key) ?? "none";
      const state = now.live || !["clear", "none"].includes(recorded) ? recorded : "unavailable";
      const near = warned.has(key) && state !== "violation";
      if (state === drawn.state && near === drawn.near) continue;
      Object.assign(drawn, { state, near });
      const quiet = ["clear", "none", "unavailable"].includes(state);
      const color = style.getPropertyValue(`--${state === "none" ? "unavailable" : state}`);
      const broken = state === "violation" || state === "contradicted";
      this.beacons.get(key)?.remove();
      if (broken) {
        const centre = drawn.layer.getBounds().getCenter();
        const beacon = L.circleMarker(centre, { ...BEACON, fillColor: color });
        this.beacons.set(key, beacon.addTo(this.map));
      }
      drawn.layer.setStyle({
        color,
        // A warning is no verdict, so it leaves the colour alone.
        dashArray: near ? "6 5" : "",
        weight: near ? 3 : quiet ? 0.8 : state === "unknown" ? 1.3 : 2.2,
        fillOpacity: broken ? 0.25 : 0.06,
      });
    }
  }

  /** @param {Map<string, Agent>} agents */
  placeAgents(agents) {
    keepOnly(this.dots, agents);
    for (const { agent, lat, lon } of agents.values()) {
      if (lat === undefined || lon === undefined) continue;
      const dot =
        this.dots.get(agent) ?? L.circleMarker([lat, lon], AGENT).addTo(this.map).bringToBack();
      this.dots.set(agent, dot.getLatLng().equals([lat, lon]) ? dot : dot.setLatLng([lat, lon]));
    }
  }

  /** @param {Present} now */
  growReach(now) {
    const names = new Set(
      now.status.value?.blockers.slice(0, MOST_RINGS).map(({ agent }) => agent),
    );
    keepOnly(this.rings, names);
    for (const name of names) {
      const { lat, lon, fix_ms = 0, max_speed = 0 } = now.agent(name) ?? {};
      if (lat === undefined || lon === undefined) continue;
      const silentMs = Math.max(0, Math.min(nowMs(), now.mission.ends_ms) - fix_ms);
      const radius = (max_speed * silentMs) / 1000 + now.mission.position_error_m;
      const ring =
        this.rings.get(name) ?? L.circle([lat, lon], { ...REACH, radius }).addTo(this.map);
      this.rings.set(name, ring.setLatLng([lat, lon]).setRadius(radius));
    }
  }

  /**
   * Marks what the panel lists. The view moves only when the operator opens something else.
   * @param {Focus & {name: string}} focus
   */
  mark({ name, place: key = "", points, track = [], plain }) {
    const shown = points.slice(0, MOST_MARKS).map(({ agent, lat, lon }) => ({ agent, lat, lon }));
    const focus = JSON.stringify([name, shown, track.length]);
    if (focus === this.drawn.focus) return;
    this.marks.clearLayers();
    const place = this.places.get(key)?.layer.getBounds();
    const bounds = L.latLngBounds(place ? [place.getSouthWest(), place.getNorthEast()] : []);
    const line = { color: INK, weight: 1, interactive: false };
    const outline = this.places.get(key)?.layer.toGeoJSON();
    if (outline)
      L.geoJSON(outline, {
        style: { ...line, weight: 2, dashArray: "2 5", fill: false },
        pointToLayer: (_, at) => L.circleMarker(at, { radius: 9 }),
        interactive: false,
      }).addTo(this.marks);
    const path = track.flatMap(({ lat, lon }) =>
      lat === undefined || lon === undefined ? [] : [L.latLng(lat, lon)],
    );
    if (path.length)
      bounds.extend(
        L.polyline(path, { ...line, weight: 2 })
          .addTo(this.marks)
          .getBounds(),
      );
    for (const [i, { agent, lat, lon }] of shown.entries()) {
      if (lat === undefined || lon === undefined) continue;
      if (place) L.polyline([[lat, lon], place.getCenter()], line).addTo(this.marks);
      const size = plain ? 10 : 18;
      const html = text(plain ? "" : String(i + 1));
      L.marker([lat, lon], {
        icon: L.divIcon({ className: "mark", html, iconSize: [size, size] }),
        keyboard: false,
      })
        .bindTooltip(text(agent))
        .on("click", () => (location.hash = showing({ agent })))
        .addTo(this.marks);
      bounds.extend([lat, lon]);
    }
    if (name !== this.drawn.name)
      this.fit(name ? bounds : this.ground.getBounds(), name ? 0.2 : 0.05);
    Object.assign(this.drawn, { focus, name });
  }
}

/** @param {Map<string, L.Layer>} layers @param {{has(name: string): boolean}} wanted */
function keepOnly(layers, wanted) {
  for (const [name, layer] of layers) {
    if (wanted.has(name)) continue;
    layer.remove();
    layers.delete(name);
  }
}

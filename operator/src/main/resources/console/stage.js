// The map of a playback: the place, the agents and the pieces as they were at one moment.

import { pieceWords, whereabouts } from "./scene.js";
import { TiledMap, text } from "./tiles.js";
import { clock } from "./time.js";
import { causeWords } from "./words.js";

/** @import { Mover, Part, Scene } from "./scene.js" */

const TRAIL_MS = 20_000;

/** A fix that is older no longer says where its agent is. */
const FRESH_MS = 1500;

/** More labels than this hide the map. The rest show under the pointer. */
const MOST_LABELS = 12;

/** @param {string} name */
function colour(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

export class Stage extends TiledMap {
  layers = L.layerGroup().addTo(this.map);
  /** Each brings one thing to a moment. @type {((ms: number) => void)[]} */
  actors = [];
  /** @type {{scene?: Scene, ms?: number}} */
  drawn = {};

  /** @param {Scene} scene @param {number} ms */
  show(scene, ms) {
    if (scene !== this.drawn.scene) {
      this.layers.clearLayers();
      const named = scene.movers.filter((one) => one.named);
      const labelled = [scene.movers, named].find((some) => some.length <= MOST_LABELS) ?? [];
      this.actors = [
        ...scene.places.map((place) => this.place(scene, place)),
        ...scene.movers.map((mover) => this.mover(scene, mover, labelled.includes(mover))),
        ...scene.pieces.map((piece) => this.piece(scene, piece)),
      ];
    } else if (ms === this.drawn.ms) return;
    this.drawn = { scene, ms };
    this.actors.forEach((act) => act(ms));
  }

  /** Frames the place, its pieces, and the agents that the incident names. @param {Scene} scene */
  frame({ places, pieces, movers }) {
    const stretches = movers.flatMap(({ named, stretches }) =>
      named || movers.length <= MOST_LABELS ? stretches : [],
    );
    const bounds = L.latLngBounds([...pieces, ...stretches].flatMap(({ points }) => points));
    places.forEach(({ geometry }) => bounds.extend(L.geoJSON(geometry).getBounds()));
    this.map.invalidateSize();
    if (bounds.isValid())
      this.map.fitBounds(bounds, { padding: [40, 40], maxZoom: 18, animate: false });
    else this.map.fitWorld();
  }

  /** @param {L.Layer} layer @param {boolean} shown */
  toggle(layer, shown) {
    if (shown === this.layers.hasLayer(layer)) return;
    if (shown) this.layers.addLayer(layer);
    else this.layers.removeLayer(layer);
  }

  /** @param {Scene} scene @param {Part} place */
  place(scene, place) {
    const outline = L.geoJSON(place.geometry, {
      pointToLayer: (_, at) => L.circleMarker(at, { radius: 12, interactive: false }),
      interactive: false,
    });
    return (/** @type {number} */ ms) => {
      const color = colour(scene.stateAt(ms).replace("questioned", "unknown") || "unavailable");
      this.toggle(outline, scene.during([place], ms).length > 0);
      outline.setStyle({ color, weight: 2.2, fillOpacity: 0.16 });
    };
  }

  /** @param {Scene} scene @param {Mover} mover @param {boolean} permanent whether it has a label */
  mover(scene, mover, permanent) {
    const line = { color: mover.colour, interactive: false, smoothFactor: 0.4 };
    const routes = mover.stretches.map(({ points }) => points);
    L.polyline(routes, { ...line, weight: 1, opacity: permanent ? 0.35 : 0.12 }).addTo(this.layers);
    const trail = L.polyline([], { ...line, weight: mover.named ? 3 : 1.5 }).addTo(this.layers);
    const label = text(mover.name);
    const dot = L.circleMarker([0, 0], { radius: mover.named ? 6 : 4, weight: 2, fillOpacity: 1 });
    dot.bindTooltip(label, { permanent, direction: "right", offset: [6, 0], className: "tag" });
    const halo = L.circleMarker([0, 0], {
      radius: 12,
      weight: 2,
      dashArray: "4 3",
      interactive: false,
    });
    const lapses = [...scene.jams, ...scene.doubts].filter(({ agent }) => agent === mover.name);
    return (/** @type {number} */ ms) => {
      const now = whereabouts(mover, ms, TRAIL_MS);
      const present = scene.during(lapses, ms);
      trail.setLatLngs(now?.trail ?? []);
      if (now) {
        const [color, fillColor] =
          now.ageMs > FRESH_MS ? [mover.colour, "white"] : ["white", mover.colour];
        dot.setLatLng(now.at).setStyle({ color, fillColor });
        label.textContent = [
          mover.name,
          ...present.map(({ cause = "" }) => causeWords(cause)),
        ].join(", ");
        if (present.length)
          halo
            .setLatLng(now.at)
            .setStyle({ color: colour(present[0].feature === "jam" ? "risk" : "unknown") });
      }
      this.toggle(halo, Boolean(now && present.length));
      this.toggle(dot, Boolean(now));
    };
  }

  /** @param {Scene} scene @param {Part} piece */
  piece({ pieces }, piece) {
    const [at] = piece.points;
    if (!at) return () => {};
    const few = pieces.length <= MOST_LABELS;
    const html = text(piece.kind ?? "");
    // Pieces lie close together, so only the latest has its label.
    const nextMs = (few && pieces[pieces.indexOf(piece) + 1]?.fromMs) || Infinity;
    const mark = few
      ? L.marker(at, {
          icon: L.divIcon({ className: "piece-mark", html, iconSize: [10, 10] }),
          keyboard: false,
        })
      : L.circleMarker(at, {
          radius: 2,
          stroke: false,
          fillColor: colour("ink"),
          fillOpacity: 0.6,
        });
    mark.bindTooltip(() => text(`${clock(piece.fromMs, true)} ${pieceWords(piece)}`));
    return (/** @type {number} */ ms) => {
      html.hidden = ms >= nextMs;
      this.toggle(mark, piece.fromMs <= ms);
    };
  }
}

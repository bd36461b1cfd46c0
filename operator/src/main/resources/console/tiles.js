// A map, with the operator's own background if the cluster names one.

/** @import { Tiles } from "./types.js" */

const MAX_ZOOM = 20;

// A page may call only the server that was named when it was loaded.
const NO_TILES = "No map tiles have come for this view. If they were just set up, reload the page.";

/** Leaflet takes a string as markup. @param {string} words */
export function text(words) {
  return Object.assign(document.createElement("span"), { textContent: words });
}

export class TiledMap {
  container = document.createElement("div");
  map = L.map(this.container, {
    preferCanvas: true,
    attributionControl: false,
    zoomSnap: 0.25,
    maxZoom: MAX_ZOOM,
  });
  credit = Object.assign(text(""), { className: "credit" });
  /** @type {L.TileLayer | undefined} */
  background;
  tilesShown = "null";

  constructor() {
    L.control.scale({ imperial: false, position: "topright" }).addTo(this.map);
    Object.assign(new L.Control(), { onAdd: () => this.credit }).addTo(this.map);
    new ResizeObserver(() => this.map.invalidateSize()).observe(this.container);
  }

  /** The map keeps its view when the page around it is drawn afresh. */
  mount = (/** @type {HTMLElement | null} */ parent) => parent?.append(this.container);

  /** @param {Tiles} [tiles] */
  underlay(tiles) {
    const wanted = JSON.stringify(tiles ?? null);
    if (wanted === this.tilesShown) return;
    this.tilesShown = wanted;
    this.background?.remove();
    this.credit.textContent = tiles?.attribution ?? "";
    if (!tiles) return;
    this.background = L.tileLayer(tiles.url, {
      maxNativeZoom: tiles.max_zoom,
      maxZoom: MAX_ZOOM,
      className: "tiles",
    })
      .on("load", () => {
        const some = this.container.querySelector(".leaflet-tile-loaded");
        this.credit.textContent = some ? tiles.attribution : NO_TILES;
      })
      .addTo(this.map);
  }
}

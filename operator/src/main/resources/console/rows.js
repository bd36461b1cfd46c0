// Lists that change while they are read.

import { changed, field, pageIn } from "./address.js";
import { hint, pager, row } from "./parts.js";
import { Component, h } from "./preact.js";
import { msSince } from "./time.js";

/** @import { Row } from "./parts.js" */

/** A finger leaves the glass between two taps. */
const TOUCH_MS = 3000;
export const PANEL_ROWS = 20;

/** A pointer that is left on a busy list must not make it grow for ever. */
const MOST_HELD = 200;

/**
 * Rows that keep their order while the pointer or the keyboard's focus is on them. Their text still
 * changes. A row that has left is greyed, and new ones join at the end.
 * @extends {Component<{rows: Row[], empty: string}>}
 */
export class SteadyRows extends Component {
  /** @type {Row[]} */
  shown = [];
  /** The keys of the rows that came while it was held. @type {Set<string>} */
  added = new Set();
  pointedAt = false;
  touchedAt = -TOUCH_MS;

  get held() {
    const focused = this.base instanceof Element && this.base.querySelector(":focus-visible");
    return this.pointedAt || focused || msSince(this.touchedAt) < TOUCH_MS;
  }

  render() {
    const { rows, empty } = this.props;
    const present = new Map(rows.map((one) => [one.key, one]));
    const kept = this.held ? this.shown : [];
    const keys = new Set(kept.map(({ key }) => key));
    const isNew = (/** @type {string} */ key) => this.added.has(key) || !keys.has(key);
    this.added = new Set(kept.length ? [...present.keys()].filter(isNew) : []);
    const news = this.added.size;
    this.shown = [
      ...kept.map((one) => present.get(one.key) ?? { ...one, gone: true }),
      ...rows.filter(({ key }) => !keys.has(key)),
    ].filter(({ gone }, i) => !gone || i < MOST_HELD);
    const reordered = this.shown.some(({ key }, i) => key !== rows[i]?.key);
    const events = {
      onPointerMove: (/** @type {PointerEvent} */ { pointerType }) =>
        (this.pointedAt = pointerType === "mouse"),
      onPointerLeave: () => (this.pointedAt = false),
      onPointerDown: (/** @type {PointerEvent} */ { pointerType }) => {
        if (pointerType !== "mouse") this.touchedAt = performance.now();
      },
    };
    return h(
      "div",
      { class: "rows" },
      h(
        "div",
        { class: "scroll", ...events },
        this.shown.length ? this.shown.map(row) : hint(empty),
      ),
      reordered &&
        h(
          "p",
          { class: "held" },
          `Held while you point at it${news ? `: ${news} new at the end` : ""}`,
        ),
    );
  }
}

/** The page of one of the panel's lists. The address holds that of the last one turned. */
export function panelPage(/** @type {string} */ name) {
  return field("part") === name ? pageIn("sheet") : 0;
}

/** @param {string} name @param {number} page @param {number} total */
export function panelPager(name, page, total) {
  const addressOf = (/** @type {number} */ to) => changed({ part: name, sheet: to + 1 });
  return (total > PANEL_ROWS || page > 0) && pager(page, PANEL_ROWS, total, addressOf);
}

/**
 * One of the panel's lists.
 * @template T
 * @param {string} name
 * @param {T[]} items
 * @param {(item: T, index: number) => Row} toRow
 */
export function pagedRows(name, items, toRow, empty = "None.") {
  const page = Math.min(panelPage(name), Math.max(0, Math.ceil(items.length / PANEL_ROWS) - 1));
  const first = page * PANEL_ROWS;
  const rows = items.slice(first, first + PANEL_ROWS).map((item, i) => toRow(item, first + i));
  const key = JSON.stringify([page, field("at"), field("find")]);
  return [h(SteadyRows, { key, rows, empty }), panelPager(name, page, items.length)];
}

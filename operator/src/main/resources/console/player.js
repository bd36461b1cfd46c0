// Plays a scene back in the map's place, with a time slider.

import { changed } from "./address.js";
import { badge } from "./parts.js";
import { Component, h } from "./preact.js";
import { pieceWords } from "./scene.js";
import { Stage } from "./stage.js";
import { clock, msSince } from "./time.js";
import { STATES, figure, someOf, stateOf } from "./words.js";

/** @import { Part, Scene } from "./scene.js" */
/** @import { Tiles } from "./types.js" */

const FRAME_MS = 50;
const SPEEDS = [1, 5, 20, 60];

/** Marks that are closer than this share of the slider are drawn as one. */
const FINEST = 1 / 400;

/** @type {Record<string, number>} */
const STEPS_MS = {
  ArrowLeft: -1000,
  ArrowDown: -1000,
  ArrowRight: 1000,
  ArrowUp: 1000,
  PageDown: -10_000,
  PageUp: 10_000,
  Home: -Infinity,
  End: Infinity,
};

/** @type {Stage | undefined} */
let stage;

/** @extends {Component<{scene: Scene, startMs: number, tiles?: Tiles}>} */
export class Player extends Component {
  /** The one on the page. @type {Player | undefined} */
  static shown;

  ms = this.within(this.props.startMs);
  speed = SPEEDS[1];
  timer = 0;
  /** They change only with the scene. @type {{scene?: Scene, content?: any}} */
  lanes = {};

  componentDidMount() {
    Player.shown = this;
    stage?.frame(this.props.scene);
    this.componentDidUpdate();
    // A scene may arrive while a note is being typed.
    if (!document.activeElement?.matches("input")) document.getElementById("slider")?.focus();
  }

  componentDidUpdate() {
    stage?.underlay(this.props.tiles);
    stage?.show(this.props.scene, this.ms);
  }

  componentWillUnmount() {
    clearInterval(this.timer);
    if (Player.shown === this) Player.shown = undefined;
  }

  /** @param {number} ms */
  within(ms) {
    return Math.round(Math.min(Math.max(ms, this.props.scene.fromMs), this.props.scene.toMs));
  }

  /** @param {number} ms */
  seek(ms) {
    this.ms = this.within(ms);
    if (this.ms === this.props.scene.toMs) this.pause();
    this.forceUpdate();
  }

  pause() {
    clearInterval(this.timer);
    this.timer = 0;
  }

  toggle = () => {
    const { fromMs, toMs } = this.props.scene;
    if (this.timer) this.pause();
    else {
      if (this.ms === toMs) this.ms = fromMs;
      let drawnAt = performance.now();
      this.timer = setInterval(() => {
        const passedMs = msSince(drawnAt);
        drawnAt += passedMs;
        this.seek(this.ms + passedMs * this.speed);
      }, FRAME_MS);
    }
    this.forceUpdate();
  };

  /** Goes to the next thing that happened, or the last. @param {boolean} forwards */
  skip(forwards) {
    const times = this.props.scene.moments.map(({ ms }) => ms);
    this.pause();
    if (forwards) this.seek(times.find((ms) => ms > this.ms) ?? Infinity);
    else this.seek(times.findLast((ms) => ms < this.ms) ?? -Infinity);
  }

  onKeyDown = (/** @type {KeyboardEvent} */ pressed) => {
    const { key } = pressed;
    if (pressed.altKey || pressed.ctrlKey || pressed.metaKey) return;
    if (key === " ") this.toggle();
    else if (pressed.shiftKey && key.startsWith("Arrow")) this.skip(STEPS_MS[key] > 0);
    else if (key in STEPS_MS) this.seek(this.ms + STEPS_MS[key]);
    else return;
    pressed.preventDefault();
  };

  render() {
    const { scene } = this.props;
    this.ms = this.within(this.ms);
    const state = scene.stateAt(this.ms);
    const valueOf = (/** @type {Event} */ { target }) =>
      Number(/** @type {HTMLInputElement} */ (target).value);
    stage ??= new Stage();
    if (this.lanes.scene !== scene) this.lanes = { scene, content: lanes(scene) };
    return h(
      "section",
      { id: "player", "aria-label": "Playback" },
      h("div", { id: "stage", ref: stage.mount }),
      h(
        "p",
        { id: "past" },
        h("b", null, "Playback, not live. "),
        h("a", { href: changed({ play: "" }) }, "Live map"),
      ),
      h(
        "div",
        { class: "actions" },
        h("button", { id: "play", onClick: this.toggle }, this.timer ? "Pause" : "Play"),
        h("button", { onClick: () => this.skip(false) }, "Previous"),
        h("button", { onClick: () => this.skip(true) }, "Next"),
        h(
          "select",
          {
            "aria-label": "Speed",
            value: this.speed,
            onInput: (/** @type {Event} */ chosen) => (this.speed = valueOf(chosen)),
          },
          SPEEDS.map((value) => h("option", { value }, `${value}×`)),
        ),
        h("b", { id: "moment" }, clock(this.ms, true).slice(0, -2)),
        state ? badge(state) : this.ms >= scene.dueMs && "Not due yet",
      ),
      h(
        "div",
        { id: "lanes" },
        this.lanes.content,
        h("input", {
          id: "slider",
          type: "range",
          min: 0,
          max: scene.toMs - scene.fromMs,
          value: this.ms - scene.fromMs,
          "aria-label": "Time",
          "aria-valuetext": [clock(this.ms), STATES[state]].filter(Boolean).join(", "),
          "aria-describedby": "keys",
          onInput: (moved) => this.seek(scene.fromMs + valueOf(moved)),
          onKeyDown: this.onKeyDown,
        }),
        h(
          "small",
          { class: "ends" },
          h("span", null, clock(scene.fromMs)),
          h("span", null, clock(scene.toMs)),
        ),
      ),
      h(
        "p",
        { id: "caption", "aria-live": this.timer ? "off" : "polite" },
        caption(scene, this.ms),
      ),
      h(
        "small",
        { id: "keys" },
        "Space plays. ← → move 1 s, or with Shift to the next event. Page Up and Down move 10 s.",
      ),
    );
  }
}

/** What lies under the slider. @param {Scene} scene */
function lanes(scene) {
  const shareOf = (/** @type {number} */ ms) =>
    Math.min(1, Math.max(0, (ms - scene.fromMs) / (scene.toMs - scene.fromMs)));
  /** @param {string} name @param {Part[]} parts @param {(part: Part) => string} stateOfPart */
  const lane = (name, parts, stateOfPart) => {
    const marks = parts
      .filter(({ fromMs, toMs }) => fromMs <= scene.toMs && toMs >= scene.fromMs)
      .map((part) => {
        const [left, right] = [shareOf(part.fromMs), shareOf(part.toMs)];
        const style = { left: `${100 * left}%`, width: `${100 * (right - left)}%` };
        const key = [
          Math.round(left / FINEST),
          Math.round(right / FINEST),
          stateOfPart(part),
        ].join();
        return /** @type {const} */ ([key, h("i", { class: stateOfPart(part), style })]);
      });
    return [h("small", null, name), h("div", { class: "lane" }, [...new Map(marks).values()])];
  };
  return [
    lane("Verdict", scene.verdicts, stateOf),
    lane("Pieces", scene.pieces, () => "piece"),
    lane("Jams", scene.jams, () => "risk"),
    lane("Doubts", scene.doubts, () => "unknown"),
  ];
}

/** @param {Scene} scene @param {number} ms */
function caption(scene, ms) {
  const pieces = scene.pieces.filter(({ fromMs }) => fromMs <= ms);
  const latest = pieces.at(-1);
  /** @param {string} word @param {Part[]} parts */
  const whose = (word, parts, present = scene.during(parts, ms)) =>
    present.length ? ` ${word}: ${someOf(present.map(({ agent }) => agent))}.` : "";
  return (
    (latest
      ? `Piece ${figure(pieces.length)} of ${figure(scene.pieces.length)}: ${pieceWords(latest)}.`
      : "No piece so far.") +
    whose("Jammed", scene.jams) +
    whose("In doubt", scene.doubts)
  );
}

// The part of an incident's page that loads its reconstruction and lists what happened.

import { changed, chosenMs, field, timeField } from "./address.js";
import { ask } from "./api.js";
import { answered, badge, hint, retryButton, section } from "./parts.js";
import { Player } from "./player.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { Scene } from "./scene.js";
import { clock, parseTime } from "./time.js";
import { plainTimes } from "./verdict.js";
import { counted, sentence } from "./words.js";

/** @import { Present } from "./present.js" */

/** A period that is chosen by a moment begins this long before it. */
const LEAD_MS = 30_000;
const PERIOD_MS = 600_000;
const FOLLOW_MS = 10_000;
/** Only late evidence changes a period that is over and decided. */
const RECHECK_MS = 60_000;

/** Of each sort, so that a fleet's jams do not bury the pieces. */
const MOST_ROWS = 20;

/**
 * Reconstructing reads much evidence, so it waits until the operator asks.
 * @param {string} id @param {Present} now
 */
export function playback(id, { board, mission }) {
  const play = field("play");
  if (!play) {
    const atMs = chosenMs();
    const href = changed({ play: atMs ? timeField(atMs) : "yes" });
    const open = h("a", { class: "button", href }, "Play it back");
    return { content: h("p", { class: "actions" }, open) };
  }
  const playMs = parseTime(play);
  const answer = poll(["reconstruction", id, play], {
    load: async () =>
      new Scene(
        await ask("reconstruction", { incident: id, from: playMs - LEAD_MS || "" }),
        board.dueMs,
      ),
    pauseMs: ({ told, verdicts }) =>
      told.incident.open ||
      verdicts.some(({ evidence = "incomplete" }) => evidence === "incomplete")
        ? FOLLOW_MS
        : RECHECK_MS,
  });
  const scene = answer.value;
  return {
    content: section(
      "What happened",
      answered({ ...answer, problem: board.problem || answer.problem }, story),
    ),
    playing: scene && {
      key: `${id} ${play}`,
      scene,
      startMs: playMs || scene.provedMs(mission.window_ms),
    },
  };
}

/** @param {Scene} scene */
function story(scene) {
  const { told, moments, fromMs, toMs } = scene;
  const sorts = [...Map.groupBy(moments, ({ word }) => word).values()];
  const rows = sorts
    .flatMap((some) => some.toSorted((a, b) => +!!a.far - +!!b.far).slice(0, MOST_ROWS))
    .sort((a, b) => a.ms - b.ms);
  const firstMs = Date.parse(told.whole.from);
  /** @param {string} words @param {number} ms */
  const turn = (words, ms) => h("a", { href: changed({ play: timeField(ms) }) }, words);
  return [
    hint(
      `${counted(scene.movers.length, "agent")}: those that it names in colour, and in grey those that came within ${told.near_m} m. `,
      `A hollow dot is a last known position. Verdicts are as they stood at ${clock(scene.readMs)}.`,
    ),
    told.omitted.map(({ why, text }) =>
      h(
        "p",
        { class: why === "withheld" || why === "unrecorded" ? "hint" : "problem" },
        sentence(plainTimes(text)),
        " ",
        why === "unavailable" && retryButton(),
      ),
    ),
    h(
      "div",
      { id: "moments" },
      rows.map(({ ms, state, word, text }) => {
        const onClick = () => {
          if (ms < fromMs || ms > toMs) location.hash = changed({ play: timeField(ms) });
          else Player.shown?.seek(ms);
        };
        return h(
          "button",
          { class: "row", onClick },
          h("small", null, clock(ms)),
          h("span", null, badge(state, word), text),
        );
      }),
    ),
    moments.length > rows.length &&
      hint(`These are ${MOST_ROWS} of each sort. The slider has all.`),
    h(
      "p",
      { class: "actions" },
      firstMs < fromMs && turn("Earlier", Math.max(firstMs, fromMs - PERIOD_MS) + LEAD_MS),
      toMs < Date.parse(told.whole.to) && turn("Later", toMs),
      h("button", { onClick: () => save(scene) }, "Save as GeoJSON"),
    ),
  ];
}

/** @param {Scene} scene */
function save({ told }) {
  const href = URL.createObjectURL(
    new Blob([JSON.stringify(told)], { type: "application/geo+json" }),
  );
  Object.assign(document.createElement("a"), {
    href,
    download: `${told.incident.id}.geojson`,
  }).click();
  URL.revokeObjectURL(href);
}

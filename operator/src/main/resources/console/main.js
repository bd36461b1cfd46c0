// Signs in, then keeps the page up with the cluster.

import { REGION, forgetChosenTime, isBare, subjectKey } from "./address.js";
import { ask, session } from "./api.js";
import { Board } from "./board.js";
import { header, rulesNow } from "./header.js";
import { lists } from "./lists.js";
import { FleetMap, legend } from "./map.js";
import { notice } from "./notice.js";
import { panel } from "./panel.js";
import { Player } from "./player.js";
import { doubtAll, dropUnshown, poll } from "./poll.js";
import { h, render } from "./preact.js";
import { Present, openIncidents } from "./present.js";
import { drawWith, redraw, redrawSoon } from "./redraw.js";
import { regionBoard } from "./regions.js";
import { signIn, takeToken } from "./signin.js";
import { correctTime } from "./time.js";

/** @import { Cluster, Mission } from "./types.js" */

const TICK_MS = 500;
const MAP_PAGE = 20_000;

/** A longer gap between two drawings means that the machine slept, and its steady clock with it. */
const SLEPT_MS = 10_000;

const map = new FleetMap();
/** @type {Board | undefined} */
let board;
/** @type {Cluster | undefined} */
let cluster;
let drawnMs = Date.now();
let wasHidden = false;

/** The token and session for which this page has asked the cluster, or empty. */
let shownTo = "";
let reloading = false;

/** Reads the cluster's time, and with it the mission whenever that has changed. */
function connection() {
  return poll(["connection", showsRegions()], {
    async load() {
      const askedAt = performance.now();
      /** @type {Cluster} */
      const answer = await ask("time");
      correctTime(answer.now_ms, askedAt);
      cluster = answer;
      session.you = answer.you;
      if (showsRegions()) return null;
      return answer.version === board?.mission.version ? board.mission : await loadMission();
    },
    // The board has no feed, so this is its sign of life.
    pauseMs: () => (showsRegions() ? TICK_MS : 3000),
  });
}

function showsRegions() {
  return Boolean(cluster?.regions) && isBare();
}

/** @returns {Promise<Mission>} */
async function loadMission() {
  const query = { unconfirmed: true, limit: MAP_PAGE };
  /** @type {Mission} */
  const mission = await ask("map", query);
  while (mission.next_offset) {
    /** @type {Mission} */
    const page = await ask("map", { ...query, offset: mission.next_offset });
    if (page.version !== mission.version) return loadMission();
    mission.features.push(...page.features);
    mission.former_places.push(...page.former_places);
    mission.agents.push(...page.agents);
    for (const [rule, shards] of Object.entries(page.shard_of))
      mission.shard_of = { ...mission.shard_of, [rule]: { ...mission.shard_of[rule], ...shards } };
    mission.next_offset = page.next_offset;
  }
  return mission;
}

function stopFollowing() {
  if (board) board.stopped = true;
}

/** @param {Mission} mission */
function follow(mission) {
  if (board?.mission.version !== mission.version || board.stopped) {
    stopFollowing();
    board = new Board(mission, board?.mission.version === mission.version ? board : undefined);
    board.follow();
  }
  return board;
}

/** The tab's title tells what is open, for an operator who is in another tab. */
function showTitle() {
  const { fresh, problem } = openIncidents();
  const state =
    problem || (fresh?.away.length && !fresh.length)
      ? "Unavailable: "
      : fresh?.length
        ? `${fresh.length} open: `
        : "";
  document.title = state + (REGION || (map.mission?.mission ?? "Jigsaw"));
}

function page() {
  if (!session.token || session.refused) {
    stopFollowing();
    board = undefined;
    document.title = "Sign in to Jigsaw";
    return signIn();
  }
  const link = connection();
  if (cluster && showsRegions()) {
    stopFollowing();
    showTitle();
    return regionBoard(cluster, link);
  }
  const now = link.value ? new Present(follow(link.value)) : undefined;
  const { content, focus, playing } = now ? panel(now) : {};
  map.underlay(cluster?.tiles);
  if (now && !playing) queueMicrotask(() => map.show(now, focus));
  showTitle();
  return h(
    "div",
    { id: "console", class: now?.live ? "" : "stale" },
    header(now, link, cluster),
    rulesNow(now),
    h("aside", { id: "lists", "aria-label": "Lists" }, now && lists(now, cluster)),
    h("main", { id: "detail", tabIndex: -1, key: subjectKey() }, content),
    h(
      "div",
      { id: "ground" },
      playing
        ? h(Player, { ...playing, tiles: cluster?.tiles })
        : h("div", { id: "map", key: "map", ref: map.mount }),
      notice(now, link, cluster),
      !playing && legend(),
    ),
  );
}

/** Nearly every module keeps answers, and the next person may have no right to them. */
function hasNewReader() {
  const reader = session.token && !session.refused ? `${session.id} ${session.token}` : shownTo;
  shownTo ||= reader;
  return reader !== shownTo;
}

function draw() {
  if (reloading) return;
  if (hasNewReader()) {
    reloading = true;
    stopFollowing();
    render(null, document.body);
    location.reload();
    return;
  }
  const slept = Math.abs(Date.now() - drawnMs) > SLEPT_MS;
  drawnMs = Date.now();
  if (document.hidden) {
    // A browser has six connections to a node for all its tabs, and a feed keeps one.
    stopFollowing();
    if (session.token && !session.refused) showTitle();
  } else {
    if (slept || wasHidden) {
      stopFollowing();
      doubtAll();
    }
    const focused = document.activeElement;
    render(page(), document.body);
    // An element that is moved loses the focus.
    if (focused instanceof HTMLElement && document.activeElement === document.body)
      focused.focus({ preventScroll: true });
    followKeyboard();
  }
  wasHidden = document.hidden;
  // What a hidden tab last showed is all that it has if it returns in an outage.
  if (!document.hidden) dropUnshown();
}

/** The page that was open when a row was chosen by the keyboard. @type {string | undefined} */
let leftByKeyboard;

/** The panel comes after a whole list in the order of tabbing, so the focus goes there at once. */
function followKeyboard() {
  if (leftByKeyboard === undefined || leftByKeyboard === subjectKey()) return;
  leftByKeyboard = undefined;
  document.getElementById("detail")?.focus();
}

// A click that the keyboard makes has no count.
addEventListener("click", ({ detail, target }) => {
  const row = target instanceof Element && !detail && target.closest("#lists a.row");
  leftByKeyboard = row ? subjectKey() : undefined;
  if (row && row.getAttribute("aria-current") === "true")
    document.getElementById("detail")?.focus();
});

drawWith(draw);
takeToken();
addEventListener("hashchange", () => {
  forgetChosenTime();
  takeToken();
  redraw();
});
document.addEventListener("visibilitychange", redraw);
setInterval(redrawSoon, TICK_MS);
redraw();

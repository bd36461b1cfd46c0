// Keeps the answers that the page shows up to date. Only what is on the page is asked for.

import { redrawSoon } from "./redraw.js";
import { age, msSince } from "./time.js";

/** @import { Brief } from "./types.js" */

const RETRY_MS = 3000;
const LEAST_PAUSE_MS = 500;

/** An answer that takes longer leaves the last one out of date. */
const PATIENCE_MS = 8000;

/** A busy node is asked less often: the pause is at least this many times its last answer's time. */
const BACK_OFF = 2;

/**
 * @template T
 * @typedef {object} Question
 * @property {() => Promise<T>} load
 * @property {(last: T) => number} pauseMs
 * @property {(record: Brief) => boolean} [changedBy] which records of the feed outdate the answer
 */

/**
 * @template T
 * @typedef {object} Answer
 * @property {T} [value] the last one
 * @property {T} [fresh] the same, unless it is out of date
 * @property {string} problem why it is out of date, or empty
 * @property {number} answeredAt by the steady clock; 0 if there has been none
 */

/** @template T */
export class Poll {
  /** The last answer, which stays through failures. @type {T | undefined} */
  value;
  answeredAt = 0;
  failure = "";
  askedAt = 0;
  endedAt = 0;
  asking = false;
  outdated = true;
  shown = true;
  absences = 0;

  /** @param {Question<T>} question */
  constructor(question) {
    this.question = question;
  }

  /** Why the last answer cannot be taken as the present one, or empty. */
  get problem() {
    const waitedMs = this.asking ? msSince(this.askedAt) : 0;
    return this.failure || (waitedMs > PATIENCE_MS ? `no answer for ${age(waitedMs)}` : "");
  }

  /** The answer, unless it is out of date. */
  get fresh() {
    return this.problem ? undefined : this.value;
  }

  get due() {
    const pauseMs =
      this.failure || this.value === undefined
        ? RETRY_MS
        : Math.max(
            this.outdated ? LEAST_PAUSE_MS : this.question.pauseMs(this.value),
            Math.min(PATIENCE_MS, BACK_OFF * (this.endedAt - this.askedAt)),
          );
    return !this.endedAt || msSince(this.endedAt) >= pauseMs;
  }

  async ask() {
    if (this.asking) return;
    [this.asking, this.outdated, this.askedAt] = [true, false, performance.now()];
    const { absences } = this;
    try {
      this.value = await this.question.load();
      this.answeredAt = performance.now();
      // A question from before the machine slept may bring an old answer.
      if (absences === this.absences) this.failure = "";
    } catch (thrown) {
      this.failure = /** @type {Error} */ (thrown).message;
    }
    [this.asking, this.endedAt] = [false, performance.now()];
    redrawSoon();
  }
}

/** @type {Map<string, Poll<any>>} */
const polls = new Map();

/**
 * Call it at each drawing for as long as the answer is wanted.
 * @template T
 * @param {unknown[]} name tells this question from all others
 * @param {Question<T>} question
 * @returns {Poll<T>}
 */
export function poll(name, question) {
  const key = JSON.stringify(name);
  const held = polls.get(key) ?? new Poll(question);
  polls.set(key, Object.assign(held, { question, shown: true }));
  if (held.due) held.ask();
  return held;
}

/** Forgets the answers that the last drawing did not want. */
export function dropUnshown() {
  for (const [key, held] of polls) {
    if (!held.shown) polls.delete(key);
    held.shown = false;
  }
}

/** @param {Brief} record */
export function outdateBy(record) {
  for (const held of polls.values()) held.outdated ||= held.question.changedBy?.(record) ?? false;
}

const retries = new EventTarget();

/** Waits that long, or until the operator asks to try again. @param {number} ms */
export function pause(ms) {
  const signal = AbortSignal.timeout(ms);
  return new Promise((resume) => {
    signal.addEventListener("abort", resume);
    retries.addEventListener("retry", resume, { signal });
  });
}

export function askAgain() {
  retries.dispatchEvent(new Event("retry"));
  for (const held of polls.values()) held.outdated = true;
  for (const held of polls.values()) held.ask();
}

/** After an absence, no answer counts as the present one until it has been given again. */
export function doubtAll() {
  for (const held of polls.values()) {
    held.failure ||= "this page has been away, and is asking again";
    held.endedAt = 0;
    held.absences++;
  }
}

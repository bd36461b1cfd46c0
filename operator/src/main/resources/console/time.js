// The cluster's time. The browser's own clock may be wrong, and may be set while the page is open.

const UNIT_MS = { s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

/** The cluster's time minus the browser's steady clock. */
let offsetMs = 0;

/**
 * The cluster read its time between the question and now, so a slow answer moves nothing.
 * @param {number} clusterMs
 * @param {number} askedAt by the steady clock
 */
export function correctTime(clusterMs, askedAt) {
  offsetMs = Math.min(Math.max(offsetMs, clusterMs - performance.now()), clusterMs - askedAt);
}

export function nowMs() {
  return Math.round(performance.now() + offsetMs);
}

/** @param {number} steadyMs a reading of `performance.now` */
export function msSince(steadyMs) {
  return performance.now() - steadyMs;
}

/** The time of day in UTC, with the date unless that is today. @param {string | number} time */
export function clock(time, withMs = false) {
  const text = new Date(time).toISOString();
  const today = text.slice(0, 10) === new Date(nowMs()).toISOString().slice(0, 10);
  return text.slice(today ? 11 : 0, withMs ? 23 : 19).replace("T", " ");
}

/** @param {string | number} from @param {string | number} to */
export function period(from, to) {
  const [first, last] = [clock(from), clock(to)];
  const sameDay = first.slice(0, -8) === last.slice(0, -8);
  return `${first} to ${sameDay ? last.slice(-8) : last}`;
}

/** @param {number} ms */
export function age(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  if (seconds < 172_800) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86_400)} days`;
}

/** @param {string | number} time */
export function ago(time) {
  return `${clock(time)}, ${age(nowMs() - new Date(time).getTime())} ago`;
}

/**
 * Reads `-90m`, the latest `14:05`, epoch milliseconds, or a date and time, in UTC unless it has an offset.
 * @param {string} text
 * @returns {number} NaN if it is none of these
 */
export function parseTime(text) {
  if (/^\d{12,14}$/.test(text)) return Number(text);
  const [, count, unit] = /^-(\d{1,4}) ?([smhd])$/.exec(text) ?? [];
  if (unit) return nowMs() - Number(count) * UNIT_MS[/** @type {keyof UNIT_MS} */ (unit)];
  if (/^\d\d?:\d\d(:\d\d)?$/.test(text)) {
    const day = new Date(nowMs()).toISOString().slice(0, 10);
    const ms = Date.parse(`${day}T${text.replace(/^\d:/, "0$&")}Z`);
    return ms > nowMs() ? ms - UNIT_MS.d : ms;
  }
  const [, date, time, zone = "Z"] =
    /^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d(?::[\d.]+)?)(Z|[+-]\d\d:\d\d)?$/.exec(text) ?? [];
  return date ? Date.parse(`${date}T${time}${zone}`) : NaN;
}

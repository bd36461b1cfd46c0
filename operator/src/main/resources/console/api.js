// Requests to the node that served this page, and their failures in plain words.

import { REGION } from "./address.js";

const SESSION = "jigsaw-session";

/** A node that is still working sends a heartbeat about every second. */
const SILENCE_MS = 5000;
const CUT_SHORT = "the answer was cut short";

// Releases up to 0.5.0 kept the token for good.
localStorage.removeItem("jigsaw-token");

/** Only this tab keeps it. Tabs that have the token from each other share the id. */
export const session = {
  token: "",
  id: "",
  /** Whether the cluster refused the token. */
  refused: false,
  /** What the node last said of the token's holder. */
  you: { operator: false, named: false },
  /** Called when a node says that another tab has signed out. */
  onEnded() {},
};

/** @param {string} token @param {string} [id] */
export function useToken(token, id = crypto.randomUUID()) {
  sessionStorage.setItem(SESSION, JSON.stringify([token, id]));
  // A header cannot carry anything else, so no node would be asked.
  Object.assign(session, { token, id, refused: !/^[!-~]*$/.test(token) });
}

const [keptToken = "", keptId] = JSON.parse(sessionStorage.getItem(SESSION) ?? "[]");
useToken(keptToken, keptId);

/** Has every node turn the session's other tabs away. It outlasts the page. */
export function endSession() {
  const headers = { Authorization: `Bearer ${session.token}`, "Console-Session": session.id };
  fetch(`/console/sign-out?session=${session.id}`, {
    method: "POST",
    headers,
    keepalive: true,
  }).catch(() => {});
}

export class Failure extends Error {
  /** @param {string} message @param {number} status 0 if the node gave none */
  constructor(message, status = 0) {
    super(message);
    this.status = status;
  }
}

/** @typedef {Record<string, string | number | boolean>} Parameters */

/**
 * Gives the JSON lines of an answer.
 * @param {string} route
 * @param {Parameters} query
 * @param {RequestInit} options
 * @returns {AsyncGenerator<any>}
 */
async function* lines(route, query, options = {}) {
  const { token, id } = session;
  const search = new URLSearchParams(Object.entries(query).map(([k, v]) => [k, String(v)]));
  if (REGION && !options.method) search.set("region", REGION);
  const silence = new AbortController();
  let timer = setTimeout(() => silence.abort(), SILENCE_MS);
  try {
    const response = await fetch(`/v1/${route}?${search}`, {
      ...options,
      cache: "no-store",
      headers: { Authorization: `Bearer ${token}`, "Console-Session": id },
      signal: silence.signal,
    });
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    let rest = "";
    for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), SILENCE_MS);
      const texts = part.value.split("\n");
      texts[0] = rest + texts[0];
      rest = texts.pop() ?? "";
      for (const line of texts.filter(Boolean).map((text) => JSON.parse(text))) {
        if (line.error?.status === 401 && token === session.token) session.refused = true;
        if (line.error?.status === 410 && id === session.id) session.onEnded();
        if (line.error) throw new Failure(line.error.message, line.error.status);
        yield line;
      }
    }
  } catch (thrown) {
    if (thrown instanceof Failure) throw thrown;
    if (silence.signal.aborted)
      throw new Failure(`this node gave no answer in ${SILENCE_MS / 1000} s`);
    if (thrown instanceof SyntaxError) throw new Failure("the answer was not this node's");
    throw new Failure("this node cannot be reached");
  } finally {
    clearTimeout(timer);
    silence.abort();
  }
}

/**
 * One JSON document.
 * @param {string} route
 * @param {Parameters} [query]
 * @param {object} [body] makes it a POST
 * @returns {Promise<any>}
 */
export async function ask(route, query = {}, body = undefined) {
  const options = body ? { method: "POST", body: JSON.stringify(body) } : {};
  const [answer] = await Array.fromAsync(lines(route, query, options));
  if (!answer) throw new Failure(CUT_SHORT);
  return answer;
}

/**
 * Gives each line of a stream, heartbeats too. Throws unless the stream ends whole.
 * @param {string} route
 * @param {Parameters} query
 */
export async function* stream(route, query) {
  let whole = false;
  for await (const line of lines(route, query)) {
    if (line.end) whole = true;
    else yield line;
  }
  if (!whole) throw new Failure(CUT_SHORT);
}

/** All the records of a stream. @param {string} route @param {Parameters} query */
export async function records(route, query) {
  return (await Array.fromAsync(stream(route, query))).filter((line) => !line.heartbeat);
}

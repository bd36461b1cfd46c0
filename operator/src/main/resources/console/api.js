// Requests to the node that served this page.

const TOKEN = "jigsaw-token";

/** @param {string} token */
export function useToken(token) {
  localStorage.setItem(TOKEN, token);
}

/**
 * @param {string} route
 * @param {Record<string, string | number>} query
 * @param {RequestInit} options
 */
async function request(route, query, options) {
  const search = new URLSearchParams(
    Object.entries(query).map(([name, value]) => [name, String(value)]),
  );
  const response = await fetch(`/v1/${route}?${search}`, {
    ...options,
    headers: { Authorization: `Bearer ${localStorage.getItem(TOKEN)}` },
  });
  if (response.status === 401) document.getElementById("login")?.removeAttribute("hidden");
  if (!response.ok) throw new Error((await response.json()).error.message);
  return response;
}

/**
 * @param {string} route
 * @param {Record<string, string | number>} [query]
 * @param {object} [body] makes it a POST
 */
export async function ask(route, query = {}, body = undefined) {
  const options = body ? { method: "POST", body: JSON.stringify(body) } : {};
  const answer = await (
    await request(route, query, { ...options, signal: AbortSignal.timeout(30_000) })
  ).json();
  if (answer.error) throw new Error(answer.error.message);
  return answer;
}

/**
 * Gives each line of a stream, heartbeats too. Throws unless the stream ends whole.
 * @param {string} route
 * @param {Record<string, string | number>} query
 * @param {(line: any) => void} hear
 */
export async function stream(route, query, hear) {
  const silence = new AbortController();
  let timer = setTimeout(() => silence.abort(), 5000);
  const { body } = await request(route, query, { signal: silence.signal });
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (let part = await reader?.read(); part?.value; part = await reader?.read()) {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), 5000);
    const lines = (rest + part.value).split("\n");
    rest = lines.pop() ?? "";
    for (const line of lines.map((text) => JSON.parse(text))) {
      if (line.error) throw new Error(line.error.message);
      if (line.end) return;
      hear(line);
    }
  }
  throw new Error("the answer was cut short");
}

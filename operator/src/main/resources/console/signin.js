// How a token gets into the page: typed, in a link, or from another tab. And how it leaves all of them.

import { REGION, changed, field } from "./address.js";
import { endSession, session, useToken } from "./api.js";
import { h } from "./preact.js";
import { redraw } from "./redraw.js";

const TOKEN_WANTED = "jigsaw-token-wanted";

/** In place of a token: the node goes by a cookie, which no script can read. */
const BY_COOKIE = "sso";

/** What the operator was about to see before going to the provider. */
const VIEW = "jigsaw-view";

let hasProvider = false;

/** The other nodes' consoles that the operator has opened from here. @type {Set<string>} */
const opened = new Set();

/** The tabs that have the token from this one, and their origins. @type {Map<MessageEventSource, string>} */
const offspring = new Map();

/** This node's other tabs, such as one that an alert's link has opened. */
const siblings = new BroadcastChannel("jigsaw");

/** @param {any} data */
function hear(data) {
  if (data?.ended === session.id) return signOut();
  const wanted = !session.token || session.refused;
  if (wanted && typeof data?.token === "string" && typeof data.id === "string")
    useToken(data.token, data.id);
  redraw();
}

function offer() {
  return session.token && !session.refused ? { token: session.token, id: session.id } : {};
}

addEventListener("message", ({ data, origin, source }) => {
  if (source && data === TOKEN_WANTED && opened.has(origin)) {
    offspring.set(source, origin);
    source.postMessage(offer(), { targetOrigin: origin });
  } else if (source && (source === window.opener || offspring.has(source))) {
    hear(data);
  }
});

siblings.addEventListener("message", ({ data }) => {
  if (data === TOKEN_WANTED) siblings.postMessage(offer());
  else if (data?.ended) signOut();
  else hear(data);
});

session.onEnded = signOut;

export function takeToken() {
  if (field("token")) {
    begin(field("token"));
    history.replaceState(null, "", changed({ token: "" }));
  }
}

/**
 * Opens the same view at another node, signed in. The token stays out of the browser's history.
 * @param {{node: string, console: string}} other
 */
export function nodeLink({ node, console: address }, view = location.search + location.hash) {
  const onClick = () => opened.add(new URL(address).origin);
  return h("a", { href: address + view, target: "_blank", rel: "opener", onClick }, `Open ${node}`);
}

/** This node's tabs that are signed out follow. @param {string} token */
function begin(token) {
  if (token === session.token && !session.refused) return;
  // Another token continues the session, so that one signing out ends both.
  useToken(token, session.id);
  siblings.postMessage(offer());
}

/** The tabs tell each other too, since this node may be down. Each then tells its own node. */
export function signOut() {
  if (!session.token) return;
  const message = { ended: session.id };
  if (!session.refused) endSession();
  // The next person must find no draft, name or search, and may be of another region.
  sessionStorage.clear();
  localStorage.clear();
  history.replaceState(null, "", (REGION ? "/" : location.search) + changed({ find: "" }));
  useToken("");
  siblings.postMessage(message);
  offspring.forEach((targetOrigin, tab) => tab.postMessage(message, { targetOrigin }));
  window.opener?.postMessage(message, "*");
  redraw();
}

export function signIn() {
  const onSubmit = (/** @type {SubmitEvent} */ submitted) => {
    submitted.preventDefault();
    const typed = new FormData(/** @type {HTMLFormElement} */ (submitted.target)).get("token");
    begin(String(typed).trim());
    redraw();
  };
  return h(
    "form",
    { id: "login", onSubmit },
    h("h1", null, "Jigsaw"),
    hasProvider &&
      h(
        "a",
        {
          id: "provider",
          href: `/console/sign-in?session=${session.id}`,
          onClick: () => sessionStorage.setItem(VIEW, `/${location.search}${location.hash}`),
        },
        "Sign in with your organisation",
      ),
    session.refused &&
      session.token !== BY_COOKIE &&
      h(
        "p",
        { class: "problem", role: "alert" },
        "The cluster does not accept that token. It may be mistyped, another cluster's, or replaced.",
      ),
    h("label", { for: "token" }, "Operator's token"),
    h("input", { id: "token", name: "token", type: "password", required: true, ref: focus }),
    h(
      "p",
      { class: "hint" },
      "Use your own, or secrets/read.token of the cluster's folder. Acknowledging needs an operator's.",
    ),
    h("button", null, "Sign in"),
  );
}

/** @param {HTMLElement | null} input */
function focus(input) {
  input?.focus();
}

/** Asks the node whether it has single sign-on, and whether this browser has used it. */
async function askForSession() {
  const answer = await (await fetch("/console/session", { cache: "no-store" })).json();
  hasProvider = answer.offered;
  if (answer.id && (!session.token || session.refused)) useToken(BY_COOKIE, answer.id);
  redraw();
}

const view = sessionStorage.getItem(VIEW);
if (view) {
  sessionStorage.removeItem(VIEW);
  useToken(BY_COOKIE, session.id);
  location.replace(view);
}
askForSession().catch(() => {});
window.opener?.postMessage(TOKEN_WANTED, "*");
if (!session.token && !field("token")) siblings.postMessage(TOKEN_WANTED);

// How a token gets into the page: typed, in a link, or from another node's console.

import { changed, field } from "./address.js";
import { session, storedToken, useToken } from "./api.js";
import { h } from "./preact.js";
import { redraw } from "./redraw.js";

const TOKEN_WANTED = "jigsaw-token-wanted";

/** The other nodes' consoles that the operator has opened from here. @type {Set<string>} */
const opened = new Set();

addEventListener("message", ({ data, origin, source }) => {
  if (data === TOKEN_WANTED && opened.has(origin)) {
    source?.postMessage({ token: session.token }, { targetOrigin: origin });
  } else if (source && source === window.opener && typeof data?.token === "string") {
    if (!session.token || session.refused) useToken(data.token);
    redraw();
  }
});

// The node's other tabs share the token, so they sign in and out together.
addEventListener("storage", () => {
  if (storedToken() !== session.token) useToken(storedToken());
  redraw();
});

export function takeToken() {
  if (field("token")) {
    useToken(field("token"));
    history.replaceState(null, "", changed({ token: "" }));
  }
}

/**
 * Opens the same view at another node, signed in. The token stays out of the browser's history.
 * @param {{node: string, console: string}} other
 */
export function nodeLink({ node, console: address }, text = `Open ${node}`) {
  const onClick = () => opened.add(new URL(address).origin);
  return h("a", { href: address + location.hash, target: "_blank", rel: "opener", onClick }, text);
}

export function signOut() {
  useToken("");
  redraw();
}

export function signIn() {
  const onSubmit = (/** @type {SubmitEvent} */ submitted) => {
    submitted.preventDefault();
    const typed = new FormData(/** @type {HTMLFormElement} */ (submitted.target)).get("token");
    useToken(String(typed).trim());
    redraw();
  };
  return h(
    "form",
    { id: "login", onSubmit },
    h("h1", null, "Jigsaw"),
    session.refused &&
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
      "It is in secrets/read.token of the cluster's folder. Acknowledging needs admin.token.",
    ),
    h("button", null, "Sign in"),
  );
}

/** @param {HTMLElement | null} input */
function focus(input) {
  input?.focus();
}

window.opener?.postMessage(TOKEN_WANTED, "*");

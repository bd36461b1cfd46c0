// The form that acknowledges an incident. A draft outlives the page, and a note is recorded once.

import { ask, session } from "./api.js";
import { askAgain } from "./poll.js";
import { h } from "./preact.js";
import { redraw } from "./redraw.js";
import { sentence } from "./words.js";

/** @import { Failure } from "./api.js" */
/** @import { Incident } from "./types.js" */

const WHO = "jigsaw-who";
const LONGEST = 500;

/**
 * By incident. What an attempt says holds only for its episode and its token.
 * @type {Map<string, {of: string, sending?: boolean, failure?: string, recorded?: boolean}>}
 */
const attempts = new Map();

/**
 * The cluster counts one order's id once. So the id lasts as long as the words do, and sending them
 * again after a lost answer adds no second note. `seen` is the news that the page showed when the
 * note was begun, which is all that the note covers.
 * @param {string} incident
 * @returns {{note: string, id: string, seen?: string}}
 */
function draftOf(incident) {
  return JSON.parse(sessionStorage.getItem(`draft ${incident}`) ?? '{"note":"","id":""}');
}

/** @param {string} incident @param {string} note @param {string} seen */
function keepDraft(incident, note, seen) {
  sessionStorage.setItem(
    `draft ${incident}`,
    JSON.stringify({ note, seen, id: crypto.randomUUID() }),
  );
}

/** @param {string} incident @param {string} of */
async function send(incident, of) {
  const { note, id, seen = incident } = draftOf(incident);
  if (attempts.get(incident)?.sending || !note) return;
  if (note.length > LONGEST) {
    const failure = `It was not recorded: a note has at most ${LONGEST} characters, not ${note.length}`;
    attempts.set(incident, { of, failure });
    return redraw();
  }
  attempts.set(incident, { of, sending: true });
  redraw();
  try {
    await ask(
      "admin/acknowledge",
      {},
      { incident: seen, id, who: localStorage.getItem(WHO), reason: note },
    );
    sessionStorage.removeItem(`draft ${incident}`);
    attempts.set(incident, { of, recorded: true });
    askAgain();
  } catch (thrown) {
    const { status, message } = /** @type {Failure} */ (thrown);
    let failure = `It may not have been recorded: ${message}. Sending it again is safe`;
    if (status >= 400 && status < 500) failure = `It was not recorded: ${message}`;
    attempts.set(incident, { of, failure });
  }
  redraw();
}

/** @param {Incident} incident */
export function acknowledgement({ id: incident, acknowledged, episode, latest }) {
  if (!session.you.operator)
    return h(
      "p",
      { id: "acknowledge", class: "hint" },
      "This token is read-only, so it cannot acknowledge.",
    );
  const of = `${episode} ${session.token}`;
  const attempt = attempts.get(incident);
  const { sending, failure, recorded } = attempt?.sending || attempt?.of === of ? attempt : {};
  const { note, seen = latest } = draftOf(incident);
  const outdated = Boolean(note) && seen !== latest;
  /** @param {string} label @param {string} value @param {(typed: string) => void} keep */
  const box = (label, value, keep) =>
    h("input", {
      "aria-label": label,
      placeholder: label,
      value,
      required: !recorded,
      readOnly: sending,
      onInput: ({ target }) => {
        keep(/** @type {HTMLInputElement} */ (target).value);
        if (recorded) attempts.delete(incident);
      },
    });
  const onSubmit = (/** @type {Event} */ submitted) => {
    submitted.preventDefault();
    send(incident, of);
  };
  const action = failure ? "Send again" : acknowledged ? "Add note" : "Acknowledge";
  return h(
    "form",
    { id: "acknowledge", onSubmit },
    box("Note", note, (typed) =>
      keepDraft(
        incident,
        typed,
        draftOf(incident).note ? (draftOf(incident).seen ?? latest) : latest,
      ),
    ),
    !session.you.named &&
      box("Your name", localStorage.getItem(WHO) ?? "", (typed) =>
        localStorage.setItem(WHO, typed),
      ),
    h("button", { "aria-disabled": sending }, sending ? "Sending…" : action),
    outdated &&
      !sending &&
      h(
        "p",
        { class: "problem", role: "alert" },
        "More has happened since you began this note, and it will not cover that. ",
        h(
          "button",
          {
            type: "button",
            onClick: () => {
              keepDraft(incident, note, latest);
              redraw();
            },
          },
          "I have seen it",
        ),
      ),
    failure && h("p", { class: "problem", role: "alert" }, sentence(failure)),
    recorded && h("p", { class: "hint", role: "status" }, "Recorded."),
  );
}

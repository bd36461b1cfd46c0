// Builds elements. Names from the mission only ever become text nodes.

/** @type {Record<string, string>} */
export const WORDS = {
  violation: "Violation",
  contradicted: "Contradicted",
  risk: "Unknown, at risk",
  unknown: "Unknown",
  clear: "Clear",
  unavailable: "Unavailable",
};

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {object} properties
 * @param {(Node | string)[]} children
 * @returns {HTMLElementTagNameMap[T]}
 */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** @param {string} id */
export function part(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Replaces a part's content only if it reads differently, so that a click is seldom lost.
 * @param {string} id
 * @param {HTMLElement[]} children
 */
export function fill(id, children, whenEmpty = "") {
  const content = children.length ? children : [element("div", { className: "hint" }, whenEmpty)];
  const shown = [...part(id).children];
  content.forEach((child, i) => {
    if (!shown[i]) part(id).append(child);
    else if (!shown[i].isEqualNode(child)) shown[i].replaceWith(child);
  });
  shown.slice(content.length).forEach((child) => child.remove());
}

/** @param {string} state */
export function badge(state, word = WORDS[state]) {
  return element("span", { className: `state ${state}` }, word);
}

/**
 * @param {(Node | string)[]} headline
 * @param {string} detail
 * @param {() => void} [choose]
 */
export function row(headline, detail, choose) {
  const content = [...headline, element("small", {}, detail)];
  return choose
    ? element("button", { className: "row", onclick: choose }, ...content)
    : element("div", { className: "row" }, ...content);
}

/** The time of day in UTC, with the date unless that is today. @param {string | number} time */
export function clock(time, withMs = false) {
  const text = new Date(time).toISOString();
  const today = text.slice(0, 10) === new Date().toISOString().slice(0, 10);
  return text.slice(today ? 11 : 0, withMs ? 23 : 19).replace("T", " ");
}

/** @param {number} ms */
export function age(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  return seconds < 120
    ? `${seconds} s`
    : seconds < 7200
      ? `${Math.round(seconds / 60)} min`
      : `${Math.round(seconds / 3600)} h`;
}

/** @param {number} count @param {string} noun */
export function counted(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

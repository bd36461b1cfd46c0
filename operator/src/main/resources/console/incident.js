// The page of one incident: what happened, the operators' notes, and its own evidence.

import { acknowledgement } from "./acknowledge.js";
import { ask } from "./api.js";
import { LIMITS, keyOf } from "./board.js";
import { history } from "./history.js";
import { incidentBadge, incidentTitle } from "./incidents.js";
import { answered, badge, facts, link, row, section } from "./parts.js";
import { playback } from "./playback.js";
import { poll } from "./poll.js";
import { h } from "./preact.js";
import { pagedRows } from "./rows.js";
import { ago, clock, period } from "./time.js";
import { plainTimes, verdictAt } from "./verdict.js";
import { causeWords, sentence } from "./words.js";

/** @import { Present } from "./present.js" */
/** @import { Incident, Page } from "./types.js" */

/** @param {Present} now @param {string} id @param {number} [chosenMs] @returns {Page} */
export function incidentPage(now, id, chosenMs) {
  const found = poll(["incident", id], {
    load: async () => /** @type {Incident} */ ((await ask("incidents", { id })).incidents[0]),
    pauseMs: () => 2000,
  });
  const incident = found.value;
  const about = incident?.explain;
  const atMs = chosenMs ?? new Date(about?.at ?? 0).getTime();
  const evidence = about && verdictAt(now, about.rule, about.place, atMs, !chosenMs);
  const agents = incident?.missing?.map(({ agent }) => ({ agent, ...now.agent(agent) }));
  const past = incident && playback(id, now);
  return {
    content: [
      h(
        "h2",
        null,
        incident ? [incidentBadge(incident), incidentTitle(incident)] : `Incident ${id}`,
      ),
      answered(found, (shown) => summary(now, shown)),
      // Outside the answer, so that a failure does not grey out what is being typed.
      incident && acknowledgement(incident),
      past?.content,
      incident?.squad && incident.missing?.length ? missingSection(incident) : null,
      about &&
        about.rule !== LIMITS &&
        history(now, { rule: about.rule, place: about.place }, atMs, Date.parse(incident.from)),
      about &&
        section(
          incident?.squad ? `One verdict: ${about.rule} at ${about.place}` : "Verdict",
          evidence?.content,
        ),
    ],
    playing: past?.playing,
    focus: evidence ? evidence.focus : agents && { points: agents },
  };
}

/** @param {Present} now @param {Incident} incident */
function summary(now, incident) {
  const { kind, rule = "", place = "", squad, resolved, open } = incident;
  const state = now.live ? now.states.get(keyOf(rule, place)) : "unavailable";
  return [
    kind !== "breach" && h("p", null, sentence(plainTimes(incident.summary))),
    facts([
      [
        "State",
        open
          ? "Open"
          : resolved
            ? `Over since ${clock(resolved)}`
            : "Closed by its acknowledgement",
      ],
      ["Windows", period(incident.from, incident.to)],
      ["Found", ago(incident.found)],
      ["Latest news", incident.renewed && ago(incident.renewed)],
      ["Region", incident.regions.join(", ")],
      ["Squad", squad && !incident.gateway && link({ squad }, squad)],
      ["Gateway", incident.gateway],
      ["Agent", kind === "limits" && link({ agent: place }, place)],
      [
        "Place now",
        !squad && kind !== "limits" && [state && badge(state), link({ rule, place }, place)],
      ],
      ["Id", incident.latest],
    ]),
    incident.notes.length > 0 &&
      section(
        "Notes",
        incident.notes.map(({ who, at, note }, i) =>
          row({ key: String(i), title: [note], text: `${who}, ${clock(at)}` }),
        ),
      ),
  ];
}

/** @param {Incident} incident */
function missingSection({ kind, missing = [], agents, open }) {
  const earlier = agents.filter((name) => missing.every(({ agent }) => agent !== name));
  const lost = kind === "lost";
  return section(
    lost ? "Whose evidence is lost" : open ? "Whom to chase" : "Who was awaited",
    pagedRows("missing", missing, ({ agent, cause, since, until }, i) => ({
      key: `${agent} ${since} ${i}`,
      title: [h("b", null, agent), `, ${causeWords(cause)}`],
      text: lost
        ? `from ${clock(since)}${until ? `; in doubt until ${clock(until)}` : ""}`
        : `sealed through ${ago(since)}`,
      subject: { agent, at: since },
    })),
    earlier.map((agent) =>
      row({
        key: agent,
        title: [h("b", null, agent)],
        text: "came back earlier",
        subject: { agent },
      }),
    ),
  );
}

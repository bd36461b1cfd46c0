// What the console reads from the API, and what its views share.

import { ComponentChildren } from "./preact.js";

/** A number, or on a regional cluster a name such as `north/0`. */
export type Shard = number | string;
export interface Missing {
  agent: string;
  first: number;
  last: number | null;
  since: string;
  cause: string;
  until?: string;
}
export interface Verdict {
  rule: string;
  place: string;
  from: string;
  to: string;
  answer: string;
  evidence?: string;
  at_risk?: boolean;
  contradicted?: boolean;
  broke?: string;
  /** In a roll-up of agents: when they had a part in a joint Violation. */
  part_in_times?: { from: string; to: string }[];
  missing: Missing[];
  events: { agent: string; first: number; last: number }[];
}
export interface Brief extends Omit<Verdict, "broke" | "missing" | "events"> {
  blockers: number;
  first_blockers: string[];
  causes: string[];
}
export interface BriefRun extends Omit<Brief, "place"> {
  places: string[];
}
export interface Mission {
  mission: string;
  version: number;
  window_ms: number;
  starts_ms: number;
  ends_ms: number;
  position_error_m: number;
  features: GeoJSON.Feature<
    GeoJSON.Geometry,
    {
      rule: string;
      place: string;
      limit: number;
      from_ms: number;
      applies?: string;
      permits?: { permit: string; agents: string[]; from: string; to: string }[];
    }
  >[];
  shards: number;
  next_offset: number | null;
  /** By rule and place, unless that is 0. */
  shard_of: Record<string, Record<string, Shard>>;
  former_places: { rule: string; place: string; to_ms: number }[];
  rules: { rule: string; words: string; limit_key: string }[];
  agents: { agent: string; squad: string; region: string; lost_ms?: number }[];
}
export interface Region {
  region: string;
  available: boolean;
  answer: string;
  all_clear: boolean;
  open: Record<string, number> | null;
  ended_unacknowledged: number | null;
  /** The reader's own region of the roster, if the row says nothing of the rest on these nodes. */
  only_for?: string;
  chase: number;
  rules: Totals["rules"];
  unavailable_shards: Shard[];
  partner: string;
  host: string;
  nodes: Cluster["nodes"];
}
export interface Cluster {
  /** The node's own, and all that have nodes. Both are absent unless the cluster is regional. */
  region?: string;
  regions?: string[];
  now_ms: number;
  version: number;
  node: string;
  nodes: { node: string; console: string }[];
  tiles?: Tiles;
  /** Whether the caller may give an operator's orders, and whether those bear their own name. */
  you: { operator: boolean; named: boolean };
}
export interface Tiles {
  url: string;
  attribution: string;
  max_zoom: number;
}
export interface Place {
  rule: string;
  place: string;
  limit?: number;
  shard: Shard;
  /** When it is in force. */
  fromMs: number;
  toMs: number;
  /** The end of its latest Violation, or 0. */
  violatedMs: number;
  /** The record of its latest window. */
  latest?: Brief;
}
export interface Agent {
  agent: string;
  squad: string;
  max_speed: number;
  sealed_ms: number;
  lat?: number;
  lon?: number;
  fix_ms?: number;
  stood_down_ms?: number;
  resumes_ms?: number | null;
}
export interface Roll extends Agent {
  region: string;
  state: string;
  connected: boolean;
  last_contact_ms: number | null;
  clock_offset_ms: number | null;
  gateway?: string;
}
export interface AgentNow extends Roll {
  now_ms: number;
  kinds: string[];
  problems: { cause: string }[];
  missing: Missing[];
  blocks: { rule: string; place: string; from: string; evidence: string }[];
  blocks_total: number;
  places_at_least?: boolean;
}
export interface Situation {
  next_offset: number | null;
  unavailable_shards: Shard[];
  now_ms: number;
  agents: Agent[];
  warnings: {
    rule: string;
    place: string;
    used: number;
    breaks_at: number;
    lacks?: string[];
    since?: string | null;
  }[];
}
export interface Blocker {
  agent: string;
  squad: string;
  places: number;
  places_at_least?: boolean;
  missing: Missing[];
}
export interface Totals {
  rules: {
    rule: string;
    answer: string;
    clear: number;
    violation: number;
    unknown: number;
    lost: number;
    unavailable: number;
    contradicted: number;
  }[];
}
export interface Status {
  whole: boolean;
  plans?: {
    plan: number;
    from: string;
    who: string;
    reason: string;
    changes: string[];
    region?: string;
  }[];
  mirrors?: { region: string; partner: string | null; lag_ms: number | null }[];
  gateways?: {
    gateway: string;
    region: string;
    state: "up" | "no_broker" | "silent";
    robots: number;
    robots_heard?: number;
    broker_problem?: string | null;
  }[];
  blockers: Blocker[];
  blockers_total: number;
  shards: { shard: Shard; available: boolean }[];
  problems: { agent: string; cause: string }[];
  short_of_copies: { squad: string; copies: number }[];
  nodes: {
    node: string;
    state: string;
    reason?: string;
    awaited?: string[];
    agents_connected?: number;
    drained: boolean;
    region?: string;
    others_hold_all?: boolean;
    disk_full?: boolean;
    shortages?: string[];
    behind?: { tier: string; by_ms: number; waiting: number; caught_up_in_ms?: number }[];
    days_left?: number;
    restore_doubt?: string;
  }[];
}
export interface ToDo {
  action: string;
  summary: string;
  incident: string;
  agents: string[];
  commands: string[];
}
export interface Incident {
  gateway?: string;
  agents: string[];
  id: string;
  kind: string;
  rule?: string;
  place?: string;
  squad?: string;
  from: string;
  to: string;
  found: string;
  renewed?: string;
  resolved: string | null;
  summary: string;
  regions: string[];
  open: boolean;
  /** Open, or a breach that has ended and that nobody has acknowledged. */
  pending: boolean;
  episode: number;
  /** What a note must name to cover all of it. */
  latest: string;
  notes: Note[];
  acknowledged?: Note;
  missing?: Missing[];
  explain?: { rule: string; place: string; at: string };
}
export interface Note {
  who: string;
  at: string;
  note: string;
}
export interface Event {
  agent: string;
  seq: number;
  t: number;
  type: string;
  lat?: number;
  lon?: number;
  kind?: string;
  site?: string;
  amount?: number;
  until?: number;
}
export interface Piece {
  squad: string;
  event: Event;
  offending?: boolean;
}
export interface Explanation {
  unavailable_shards: Shard[];
  verdict: Verdict;
  blockers: (Agent & Missing & { why: string; on_time?: boolean })[];
  measure?: { text: string };
  contradicted_by?: Verdict[];
  expired?: unknown[];
  unavailable_events?: { agent: string; region: string }[];
  evidence_expired?: boolean;
  events?: Piece[];
  agents?: (Agent & { excused: boolean; why: string })[];
  sealed?: number;
  excused?: number;
  next_offset: number | null;
}

/** What the map marks while a page is open. */
export interface Focus {
  /** The key of a place. */
  place?: string;
  /** Numbered in this order, unless `plain`. */
  points: { agent: string; lat?: number; lon?: number }[];
  plain?: boolean;
  track?: { lat?: number; lon?: number }[];
}
export interface Page {
  content: ComponentChildren;
  focus?: Focus;
  /** It takes the live map's place. */
  playing?: { key: string; scene: import("./scene.js").Scene; startMs: number };
}
export interface Reconstruction {
  incident: Incident;
  from: string;
  to: string;
  whole: { from: string; to: string };
  near_m: number;
  omitted: { why: string; text: string }[];
  features: GeoJSON.Feature<GeoJSON.Geometry | null, Told>[];
}
/** A feature of a reconstruction has those that suit it. */
export interface Told extends Verdict {
  feature: string;
  agent: string;
  named?: boolean;
  further?: boolean;
  times?: number[];
  type?: string;
  kind?: string;
  amount?: number;
  cause?: string;
  ended?: boolean;
}

// What the console reads from the API.

export interface Missing {
  agent: string;
  first: number;
  last: number | null;
  since: string;
  cause: string;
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
  missing: Missing[];
  events: { agent: string; first: number; last: number }[];
}
export interface Mission {
  mission: string;
  version: number;
  window_ms: number;
  starts_ms: number;
  ends_ms: number;
  position_error_m: number;
  features: GeoJSON.Feature<GeoJSON.Geometry, { rule: string; place: string }>[];
}
export interface Place {
  rule: string;
  place: string;
  settledMs: number;
  clearMs: number;
  violatedMs: number;
  contradicted: boolean;
  unknown?: Verdict;
}
export interface Agent {
  agent: string;
  squad: string;
  max_speed: number;
  sealed_ms: number;
  lat?: number;
  lon?: number;
  fix_ms?: number;
}
export interface Situation {
  now_ms: number;
  version: number;
  agents: Agent[];
  warnings: { rule: string; place: string; used: number; breaks_at: number }[];
}
export interface Blocker {
  agent: string;
  squad: string;
  places: number;
  missing: Missing[];
}
export interface Status {
  rules: {
    rule: string;
    answer: string;
    clear: number;
    violation: number;
    unknown: number;
    contradicted: number;
  }[];
  blockers: Blocker[];
  shards: { shard: number; available: boolean }[];
  problems: { agent: string; cause: string }[];
  short_of_copies: unknown[];
  nodes: {
    node: string;
    state: string;
    reason?: string;
    awaited?: string[];
    agents_connected?: number;
  }[];
}
export interface Incident {
  id: string;
  kind: string;
  rule?: string;
  place?: string;
  squad?: string;
  from: string;
  to: string;
  found: string;
  resolved: string | null;
  summary: string;
  acknowledged?: { who: string; at: string; note: string };
}
export interface Piece {
  squad: string;
  event: {
    agent: string;
    seq: number;
    t: number;
    type: string;
    lat?: number;
    lon?: number;
    kind?: string;
    amount?: number;
  };
}
export interface Explanation {
  verdict: Verdict;
  blockers: (Agent & Missing & { why: string })[];
  events?: Piece[];
  agents?: (Agent & { excused: boolean; why: string })[];
  sealed?: number;
  excused?: number;
  next_offset: number | null;
}

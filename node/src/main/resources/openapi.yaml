openapi: 3.1.0
info:
  title: Swarm Jigsaw Monitor
  version: "1"
  description: >-
    Every node serves this API. A stream is JSON Lines, and its schema is that of one record; it also has
    heartbeat lines, and is whole only if its last line is an end line. A document may start with blank
    lines, and is an Error if it failed after them. The node adds a path under /v1/admin/ for each order.
    A region narrows an answer to its agents, and to the places that are its own or in their reach.
    Outside /v1/, GET /livez, /healthz and /readyz need no token, and answer 200 or 503 with no body.
security: [{token: []}]
paths:
  /v1/health:
    get:
      summary: 200 once the node serves, else 503 with what it awaits
      responses:
        "200": {description: Serving, content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/ready:
    get:
      summary: 200 once the node has caught up, so that another may stop, else 503 with what it lacks
      parameters:
        - {name: whole, in: query, schema: {type: boolean, default: true}, description: Whether it must have read all its evidence since its start}
      responses:
        "200":
          description: Ready
          content: {application/json: {schema: {type: object, required: [state, placement_version]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/metrics:
    get:
      summary: This node's metrics, for Prometheus
      responses:
        "200": {description: Samples, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/metrics/mission:
    get:
      summary: The whole mission's metrics, for Prometheus
      parameters:
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200": {description: Samples, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/node:
    get:
      summary: What this node says of itself
      parameters:
        - {name: clocks, in: query, description: Add clock_offsets_ms, schema: {type: boolean}}
        - {name: recent, in: query, description: What it says of its squads and agents may be 10 s old, schema: {type: boolean}}
      responses:
        "200": {description: The node, content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      summary: The state now, each rule's roll-up so far, the blockers and the shards
      parameters:
        - {name: region, in: query, schema: {type: string}}
        - {name: limit, in: query, description: Rows of each list; by default 10000, schema: {type: integer, minimum: 1, maximum: 20000}}
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/overview:
    get:
      summary: Each rule's state now, the open incidents and whom to chase
      parameters:
        - {name: region, in: query, schema: {type: string}}
        - {name: limit, in: query, description: Rows of each list; by default 10000, schema: {type: integer, minimum: 1, maximum: 20000}}
      responses:
        "200": {description: The state now, content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/agents:
    get:
      summary: The roll call, with those never heard and the late first
      parameters:
        - {name: state, in: query, description: States with commas between, schema: {type: string}, example: "never_heard,on_time"}
        - {name: squad, in: query, schema: {type: string}}
        - {name: name, in: query, description: Any part of it, schema: {type: string}}
        - {name: offset, in: query, description: The last page's next_offset, schema: {type: integer}, example: 0}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 20000, default: 1000}, example: 10}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page, and how many are in each state
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                required: [now_ms, states, agents]
                properties: {agents: {type: array, items: {$ref: "#/components/schemas/AgentState"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/agent:
    get:
      summary: One agent, and the first 100 places whose latest verdict lacks its evidence
      parameters:
        - {name: name, in: query, required: true, schema: {type: string}}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: The agent
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/AgentState"}]
                required: [now_ms, missing, blocks, blocks_total]
                properties: {blocks: {type: array, items: {type: object, required: [rule, place, from, evidence, cause]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/contacts:
    get:
      summary: What this node has heard from its squads' agents since it started
      parameters:
        - {name: agent, in: query, schema: {type: string}}
      responses:
        "200": {description: A row for each, content: {application/json: {schema: {type: object, required: [contacts]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster:
    get:
      summary: The status, with every node's health and the agents' problems
      parameters:
        - {name: region, in: query, schema: {type: string}}
        - {name: limit, in: query, description: Rows of each list; by default 10000, schema: {type: integer, minimum: 1, maximum: 20000}}
      responses:
        "200":
          description: What jigsaw status --json prints
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Status"}]
                required: [nodes, problems, short_of_copies]
                properties:
                  nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/attention:
    get:
      summary: The blockers, the shards and the nodes' health, without the counts that need the whole ledger
      parameters:
        - {name: region, in: query, schema: {type: string}}
        - {name: limit, in: query, description: Rows of each list; by default 10000, schema: {type: integer, minimum: 1, maximum: 20000}}
      responses:
        "200":
          description: Those fields of /v1/cluster. Unless whole is true, a shard's blockers are missing
          content: {application/json: {schema: {type: object, required: [whole, blockers, shards, nodes, problems, short_of_copies]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cursor:
    get:
      summary: A place in the feed
      parameters:
        - {name: at, in: query, schema: {enum: [start, now]}, example: start}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: The cursor
          content: {application/json: {schema: {type: object, required: [cursor, unavailable_shards], properties: {cursor: {type: string}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/feed:
    get:
      summary: Verdict records as they are decided, without end
      parameters:
        - {name: cursor, in: query, description: By default now, schema: {type: string}}
        - {name: format, in: query, schema: {enum: [json, brief, packed]}}
        - {name: pause, in: query, description: "Waits this long after each write, up to 500ms", schema: {type: string}, example: 200ms}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200": {description: Records, content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Record"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/verdicts:
    get:
      summary: The present verdicts of the windows that overlap [from, to)
      parameters:
        - {name: rule, in: query, schema: {type: string}}
        - {name: place, in: query, schema: {type: string}}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/TimeInput"}}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/TimeInput"}}
        - {name: rollup, in: query, schema: {enum: [rule, mission, region, squad, agent]}}
        - {name: name, in: query, description: "The one squad, region or agent of a roll-up", schema: {type: string}, example: ""}
        - {name: missing, in: query, description: "With false, open verdicts name no blockers and every Unknown is at risk", schema: {type: boolean}}
        - {name: format, in: query, schema: {enum: [json, brief]}}
        - {name: region, in: query, schema: {type: string}}
        - {name: cursor, in: query, description: No Violation before it is given as Unknown, schema: {type: string}}
      responses: {"200": {description: Records, content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Record"}}}}, default: {$ref: "#/components/responses/Error"}}
  /v1/evidence:
    get:
      summary: An agent's durable events, through any node. A period includes the later late records of events in it
      parameters:
        - {name: agent, in: query, required: true, schema: {type: string}}
        - {name: log, in: query, description: "Which log of an agent that was enrolled again; by default its latest", schema: {type: integer, minimum: 1}, example: 1}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/TimeInput"}, example: "1"}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/TimeInput"}, example: now}
        - {name: from_seq, in: query, schema: {type: integer, minimum: 1}, example: 1}
        - {name: edges, in: query, description: Also the last event before the period and the first after it, schema: {type: boolean}}
        - {name: to_seq, in: query, schema: {type: integer}, example: 100}
        - {name: relay, in: query, description: "With false, a node that holds no replica asks no other", schema: {type: boolean}, example: true}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: Events, with one line for each run of them that has expired
          content: {application/x-ndjson: {schema: {anyOf: [{$ref: "#/components/schemas/Event"}, {$ref: "#/components/schemas/Expired"}]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/log:
    get:
      summary: An agent's log as it was signed, through its first marker from a window on
      parameters:
        - {name: agent, in: query, required: true, schema: {type: string}}
        - {name: log, in: query, description: "Which log of an agent that was enrolled again; by default its latest", schema: {type: integer, minimum: 1}, example: 1}
        - {name: after, in: query, description: "Begins with the first marker from this window on, as a base", schema: {type: integer}}
        - {name: window, in: query, description: Counted from the epoch, schema: {type: integer}, example: 0}
        - {name: relay, in: query, description: "With false, a node that holds no replica asks no other", schema: {type: boolean}, example: true}
        - {name: region, in: query, schema: {type: string}}
        - {name: unsealed, in: query, description: "With true, all later events and markers follow, whatever gaps they have", schema: {type: boolean}, example: true}
        - {name: number, in: query, description: What its lines call the agent, schema: {type: integer}}
      responses:
        "200":
          description: Batches and markers in base64, as in a proof
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [agent]
                properties: {agent: {type: integer}, events: {type: string}, marker: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/report:
    get:
      summary: The page of a signed report. Its end line has this node's certificate and signature
      parameters:
        - {name: rule, in: query, schema: {type: string}}
        - {name: place, in: query, description: Several have line breaks between them, schema: {type: string}}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/TimeInput"}}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/TimeInput"}}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: The page, line by line
          content:
            application/x-ndjson:
              schema: {type: object, required: [html], properties: {html: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clears:
    get:
      summary: The node's signed word, for a proof, on which windows of a place are Clear and not marked
      parameters:
        - {name: rule, in: query, required: true, schema: {type: string}}
        - {name: place, in: query, required: true, schema: {type: string}}
        - {name: fingerprint, in: query, required: true, description: Of the proof that it is for, schema: {type: string}, example: "c827cbf4c827cbf4c827cbf4c827cbf4c827cbf4c827cbf4c827cbf4c827cbf4"}
        - {name: from, in: query, schema: {$ref: "#/components/schemas/TimeInput"}}
        - {name: to, in: query, schema: {$ref: "#/components/schemas/TimeInput"}}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: The statement, the node's certificate and its signature, in base64
          content:
            application/json:
              schema:
                type: object
                required: [statement, node, signature]
                properties: {statement: {type: string}, node: {type: string}, signature: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/explain:
    get:
      summary: Why one verdict is what it is
      parameters:
        - {name: rule, in: query, required: true, schema: {type: string}}
        - {name: place, in: query, required: true, schema: {type: string}}
        - {name: at, in: query, required: true, schema: {$ref: "#/components/schemas/TimeInput"}}
        - {name: all_events, in: query, description: Also events that are no piece, schema: {type: boolean}, example: true}
        - {name: share, in: query, description: A region that sums the zone up. The pages then list its pieces, schema: {type: string}}
        - {name: offset, in: query, description: The last page's next_offset, schema: {type: integer}, example: 0}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 20000, default: 1000}, example: 10}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page of a Violation's events or a Clear's agents. It may hold fewer than limit
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                required: [verdict, blockers]
                properties:
                  verdict: {$ref: "#/components/schemas/Verdict"}
                  blockers: {type: array, items: {allOf: [{$ref: "#/components/schemas/Missing"}], required: [why, squad, on_time]}}
                  measure: {type: object, description: By how much; on the first page, required: [used, limit, text]}
                  contradicted_by: {type: array, items: {$ref: "#/components/schemas/Verdict"}}
                  events:
                    type: array
                    items: {type: object, required: [squad, event], properties: {offending: {type: boolean}, event: {$ref: "#/components/schemas/Event"}}}
                  agents: {type: array, items: {allOf: [{$ref: "#/components/schemas/Agent"}], required: [excused, why]}}
                  sealed: {type: integer}
                  excused: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /v1/reconstruction:
    get:
      summary: An incident as it happened, as a GeoJSON FeatureCollection
      parameters:
        - {name: incident, in: query, required: true, description: An incident's id or an alert's, schema: {type: string}}
        - {name: from, in: query, description: Where its ten minutes begin, schema: {$ref: "#/components/schemas/TimeInput"}}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: It is whole only if omitted is empty
          content:
            application/json:
              schema:
                type: object
                required: [type, incident, from, to, whole, near_m, step_ms, omitted, features]
                properties:
                  type: {const: FeatureCollection}
                  incident: {$ref: "#/components/schemas/Incident"}
                  whole: {type: object, description: The period of the incident and its pieces, required: [from, to]}
                  step_ms: {type: integer, description: A track keeps one fix in this time}
                  omitted:
                    type: array
                    items: {type: object, required: [why, text], properties: {why: {enum: [cut, expired, unavailable, awaited, withheld, unrecorded]}}}
                  features:
                    type: array
                    items:
                      type: object
                      required: [type, geometry, properties]
                      properties:
                        properties: {type: object, required: [feature, from, to], properties: {feature: {enum: [place, verdict, track, piece, jam, doubt]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents:
    get:
      summary: Incidents, newest first
      parameters:
        - {name: id, in: query, description: An incident's or an alert's, schema: {type: string}}
        - {name: open, in: query, schema: {type: boolean}, example: true}
        - {name: pending, in: query, description: "Open, or a breach that ended unacknowledged", schema: {type: boolean}, example: true}
        - {name: rule, in: query, schema: {type: string}}
        - {name: place, in: query, description: "A place, an agent or a squad", schema: {type: string}}
        - {name: agent, in: query, description: One that it names, schema: {type: string}}
        - {name: kind, in: query, description: Kinds with commas between, schema: {type: string}, example: "breach,blocked"}
        - {name: offset, in: query, description: The last page's next_offset, schema: {type: integer}, example: 0}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 20000, default: 1000}, example: 10}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: A page
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Page"}]
                required: [now_ms, open, incidents]
                properties: {incidents: {type: array, items: {$ref: "#/components/schemas/Incident"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/time:
    get:
      summary: The cluster's time, and every node's console
      parameters:
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: It answers while shards are away
          content:
            application/json:
              schema:
                type: object
                required: [now_ms, node, nodes, unheard_shards]
                properties: {nodes: {type: array, items: {type: object, required: [node, console]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/atlas:
    get:
      summary: Where each region's nodes are, for the project's own clients
      responses:
        "200":
          description: A StoredAtlas in base64. It is empty if the cluster has no regions
          content:
            application/json:
              schema: {type: object, required: [atlas]}
        default: {$ref: "#/components/responses/Error"}
  /v1/regions:
    get:
      summary: The regions that have nodes, each with its history and mission version, and the atlas in its binary form
      parameters:
        - {name: place, in: query, description: Only the regions that judge this place or have this agent, schema: {type: string}}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200": {description: None on a cluster without regions, content: {application/json: {schema: {type: object, required: [regions, atlas]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/slice:
    get:
      summary: This node's copy of a region's mission and keys, in their binary forms
      parameters:
        - {name: of, in: query, description: By default this node's region, schema: {type: string}}
        - {name: region, in: query, description: Only what a neighbour shares with this region, schema: {type: string}}
        - {name: confirm, in: query, description: First ask that region whether the copy is its latest, schema: {type: boolean}}
      responses:
        "200": {description: The mission, content: {application/json: {schema: {type: object, required: [history, mission]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/access:
    get:
      summary: The caller's name, role and regions, and the names that hold no more, each with `suspended` if it waits for `access confirm`
      responses:
        "200": {description: The names, content: {application/json: {schema: {type: object, required: [you, people]}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts:
    get:
      summary: The alert routes, and for other nodes what this one knows to be delivered
      parameters:
        - {name: after, in: query, description: The last answer's through, schema: {type: integer}, example: 0}
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: Routes and deliveries
          content:
            application/json:
              schema:
                type: object
                required: [routes, served, delivered, delivered_ms, delivered_last_ms, delivered_region, through, more]
                properties:
                  routes: {type: array, items: {type: object, required: [name, format, host, rules, regions, failure, able]}}
        default: {$ref: "#/components/responses/Error"}
  /v1/map:
    get:
      summary: The places in force as GeoJSON, the rules, the roster and the places that were removed
      parameters:
        - {name: unconfirmed, in: query, description: "With true, the node's copy even if the control group does not confirm it", schema: {type: boolean}, example: true}
        - {name: region, in: query, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer}, example: 0}
        - {name: limit, in: query, description: Places and agents; by default 20000, schema: {type: integer, minimum: 1, maximum: 20000}}
      responses:
        "200":
          description: A FeatureCollection
          content: {application/json: {schema: {type: object, required: [type, features, mission, version, window_ms, starts_ms, ends_ms, rules, agents, former_places, confirmed]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/situation:
    get:
      summary: Each agent's last sealed fix, and the places near their limit
      parameters:
        - {name: region, in: query, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer}, example: 0}
        - {name: limit, in: query, description: Agents; by default 20000, schema: {type: integer, minimum: 1, maximum: 20000}}
      responses:
        "200":
          description: The situation
          content:
            application/json:
              schema:
                type: object
                required: [now_ms, agents, warnings]
                properties:
                  agents: {type: array, items: {$ref: "#/components/schemas/Agent"}}
                  warnings: {type: array, items: {type: object, required: [rule, place, used, breaks_at]}}
        default: {$ref: "#/components/responses/Error"}
  /v1/warnings:
    get:
      summary: The places that are near their limit. They are advice, and no verdicts
      parameters:
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: Those of the shards that answer
          content:
            application/json:
              schema:
                type: object
                required: [warnings, unavailable_shards]
                properties:
                  warnings:
                    type: array
                    items:
                      type: object
                      required: [rule, place, since, summary]
                      properties:
                        lacks: {type: array, description: For a collection or a sequence, items: {type: string}}
                        used: {type: integer, description: For a budget or an occupancy}
                        limit: {type: integer, description: The place's under or at_most}
        default: {$ref: "#/components/responses/Error"}
  /v1/configuration:
    get:
      summary: The mission and the placement in binary form, if later than a known revision
      parameters:
        - {name: known, in: query, schema: {type: integer}, example: 0}
        - {name: stamp, in: query, description: "The latest stamp that the caller was given. If the cluster has lost that state, it raises a restore's doubt", schema: {type: string}, example: "0000000000000000000000000000"}
        - {name: old_keys, in: query, description: "With false, only each agent's newest key", schema: {type: boolean}, example: false}
        - {name: unconfirmed, in: query, description: "With true, the node's copy even if the control group does not confirm it", schema: {type: boolean}, example: true}
      responses:
        "200":
          description: The configuration
          content: {application/json: {schema: {type: object, required: [revision, mission_version, confirmed]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/audit:
    get:
      summary: Every order, oldest first
      parameters:
        - {name: after, in: query, schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer}}
        - {name: region, in: query, schema: {type: string}}
        - {name: withhold, in: query, description: "Whether reasons lose the names of places and permits that are outside the reader's regions", schema: {type: boolean}}
      responses:
        "200": {description: Entries, content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/AuditEntry"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/permits:
    get:
      summary: The permits of the places that are in force
      parameters:
        - {name: region, in: query, schema: {type: string}}
        - {name: unconfirmed, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: Each permit's name, rule, place, agents, times and state
          content: {application/json: {schema: {type: object, required: [permits]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/plans:
    get:
      summary: The changes of the mission that are still to come, in the order of their times
      parameters:
        - {name: region, in: query, schema: {type: string}}
      responses:
        "200":
          description: Each plan's number, its time, and the audit entry that made it
          content: {application/json: {schema: {type: object, required: [plans]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/gate:
    get:
      summary: The Raft groups that wait at this node's start-up gate
      responses:
        "200": {description: The groups, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/gate/override:
    post:
      summary: Ends this node's wait at the gate, which may lose committed state. It needs the admin token
      responses:
        "200": {description: What was overridden}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts/test:
    post:
      summary: Sends a test alert from this node to one of its region's routes. It needs an admin's token
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [name], properties: {name: {type: string}, severity: {enum: [warning, critical]}}}
      responses:
        "200":
          description: Whether the receiver took it, or else why not
          content: {application/json: {schema: {type: object, required: [name, node, delivered, failure]}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    post:
      summary: This node's data as of now, put on record in the audit log. It needs the admin token
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [who, reason], properties: {who: {}, reason: {}, id: {}, accept_loss: {type: boolean}}}
      responses:
        "200": {description: "A zip archive of data/, and last SHA256SUMS", content: {application/zip: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/join:
    post:
      summary: Makes this the key of the agent, whose join token's secret is the bearer
      parameters: [{name: agent, in: query, required: true, schema: {type: string}}]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [key], properties: {key: {}, has_spool: {type: boolean}, protocol: {type: integer, description: "The newest version of the agents' protocol that the robot speaks. Without it, the robot is told only of the rule types of 0.7.0"}}}
      responses:
        "200": {description: "The mission and the placement, in base64"}
        default: {$ref: "#/components/responses/Error"}
  /v1/gateway-report:
    post:
      summary: A gateway's own state, signed with the key of one of its robots in place of a token
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [agent, report, signature], properties: {agent: {}, report: {}, signature: {}, placement_version: {}}}
      responses:
        "200": {description: "The placement in base64, if the gateway's is older"}
        default: {$ref: "#/components/responses/Error"}
  /v1/openapi:
    get:
      summary: This description
      responses:
        "200": {description: OpenAPI 3.1, content: {application/json: {schema: {type: object, required: [openapi, paths]}}}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: The read-only token may only GET}
  responses:
    Error:
      description: 400 bad request, 401 or 403 token, 404 unknown name, 409 refused order, 503 ask another node
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties: {error: {type: object, required: [status, message]}}
  schemas:
    Time: {type: string, format: date-time}
    TimeInput: {type: string, description: "RFC 3339, epoch milliseconds, now, or a distance from now such as -1h"}
    Answer: {enum: [violation, clear, unknown, unavailable]}
    Page:
      type: object
      required: [total, next_offset]
      properties: {total: {type: integer}, next_offset: {type: [integer, "null"]}}
    Record:
      oneOf: [{$ref: "#/components/schemas/Verdict"}, {$ref: "#/components/schemas/Brief"}]
    Brief:
      description: With format=brief
      type: object
      required: [rule, places, from, to, answer, blockers, first_blockers, causes]
      properties:
        rule: {type: string}
        places: {type: array, items: {type: string}}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        answer: {$ref: "#/components/schemas/Answer"}
        evidence: {enum: [incomplete, complete, lost]}
        unavailable: {const: true, description: In place of a Violation's evidence after a take-over}
        at_risk: {type: boolean}
        contradicted: {type: boolean}
        blockers: {type: integer}
        first_blockers: {type: array, items: {type: string}}
        causes: {type: array, items: {type: string}}
        cursor: {type: string}
    Verdict:
      type: object
      required: [rule, place, from, to, answer, events, missing]
      properties:
        rule: {type: [string, "null"]}
        place: {type: [string, "null"], description: Null in a roll-up}
        from: {type: string, format: date-time}
        to: {type: string, format: date-time}
        answer: {$ref: "#/components/schemas/Answer"}
        evidence: {enum: [incomplete, complete, lost]}
        unavailable: {const: true, description: "On a Violation: a take-over leaves its evidence untold, or a roll-up includes unavailable verdicts"}
        scope: {enum: [reach, fleet]}
        permits: {type: array, items: {type: string}, description: Those whose time overlaps these windows or their lookback}
        at_risk: {type: boolean}
        contradicted: {type: boolean}
        broke: {type: string}
        awaits: {enum: [window_end, order, archive, decision, take_over, nothing, proofs, other_places], description: What an incomplete Unknown awaits if no agent blocks it}
        contradicts: {type: array, items: {type: object, required: [rule, place, from, to]}}
        events:
          type: array
          items:
            type: object
            required: [agent, first, last]
            properties: {agent: {type: string}, first: {type: integer}, last: {type: integer}}
        missing: {type: array, items: {$ref: "#/components/schemas/Missing"}}
        part_in:
          description: "In a roll-up of agents' limits: the first 20 places with a Violation that names their events"
          type: array
          items: {type: object, required: [rule, place]}
        part_in_total: {type: integer}
        part_in_times: {type: array, description: When those Violations were, items: {type: object, required: [from, to]}}
        cursor: {type: string}
    Missing:
      type: object
      required: [agent, first, last, since, cause]
      properties:
        in_part: {type: boolean, description: Some events in the range may have arrived}
        agent: {type: string}
        first: {type: integer}
        last: {type: [integer, "null"]}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time, description: When the doubt recorded so far stops blocking the place}
        cause: {enum: [silent, replaying, strayed, wrong_digest, two_accounts, blind, no_fix, declared_lost, folding, expired, revoked_key, too_close, unknown_action, region_clock, stood_down, history_lost, parked]}
    Expired:
      type: object
      required: [agent, expired, first, last]
      properties: {agent: {type: string}, expired: {type: boolean}, first: {type: integer}, last: {type: integer}}
    Event:
      type: object
      required: [agent, seq, t, type]
      properties:
        agent: {type: string}
        seq: {type: integer}
        t: {type: integer}
        type: {type: string}
        lat: {type: number}
        lon: {type: number}
    Agent:
      type: object
      required: [agent, squad, max_speed, sealed_ms]
      properties:
        lat: {type: number}
        lon: {type: number}
        fix_ms: {type: integer}
        sealed_ms: {type: [integer, "null"], description: Null while its shard is unavailable}
        range: {type: object, required: [metres, lat, lon], description: How far from which base it keeps}
    AgentState:
      allOf: [{$ref: "#/components/schemas/Agent"}]
      required: [region, state, connected, last_contact_ms, clock_offset_ms, kinds, problems]
      properties:
        state: {enum: [unavailable, never_heard, late, lost, "off", stood_down, retired, on_time]}
        last_contact_ms: {type: [integer, "null"], description: Null if no node has heard it since that node started}
        clock_offset_ms: {type: [integer, "null"]}
        protocol: {type: integer, description: The newest version of the agents' protocol that it has offered to a running node}
        stood_down_ms: {type: integer, description: When its latest stand-down begins}
        resumes_ms: {type: integer, description: When that ends}
    Overview:
      type: object
      required: [now_ms, region, phase, from, to, answer, unavailable_shards, all_clear, rules, open, ended_unacknowledged, chase, lost]
      properties:
        phase: {enum: [not_begun, running, ended]}
        answer: {$ref: "#/components/schemas/Answer"}
        rules:
          type: array
          description: Counts are of places, and for limits of agents
          items: {type: object, required: [rule, answer, violation, contradicted, unavailable, unknown, lost, clear, open_incidents]}
        open: {type: [object, "null"], description: "Open incidents by kind, or null while they are not known"}
        ended_unacknowledged: {type: [integer, "null"], description: Breaches that have ended with no note}
        awaits_other_places: {type: boolean, description: "Only if true: a place of another region is undecided, and this region's agents could reach it"}
        all_clear: {type: boolean, description: "The answer is clear, no incident is pending, and nobody is to be chased"}
        chase: {type: array, items: {type: object, required: [agent, squad, region, places, since, cause]}}
        lost: {type: array, items: {type: object, required: [agent, squad, region, places, since, cause]}}
        to_do: {$ref: "#/components/schemas/ToDo"}
    ToDo:
      type: array
      description: Up to 20 things to do, with what most verdicts at risk wait for first
      items: {type: object, required: [action, verdicts, summary, incident, squad, regions, agents, commands]}
    Incident:
      type: object
      required: [id, kind, regions, agents, missing, from, to, found, resolved, summary, open, pending, episode, latest, notes]
      properties:
        kind: {enum: [breach, limits, contradiction, blocked, lost, too_close, parked]}
        found: {type: string, format: date-time}
        resolved: {type: [string, "null"], format: date-time}
        latest: {type: string, description: What to acknowledge so as to cover all of it}
        renewed: {type: string, format: date-time, description: When it last came back or gained a new cause}
        missing: {type: array, items: {type: object, required: [agent, cause, since]}}
        explain: {type: object, description: Parameters for /v1/explain, required: [rule, place, at]}
        notes: {type: array, items: {type: object, required: [who, at, note]}}
        acknowledged: {type: object, description: The latest note that covers all of it, required: [who, at, note]}
    Node:
      type: object
      required: [node, state]
      properties:
        node: {type: string}
        state: {enum: [serving, waiting, unreachable]}
        release: {type: string}
        format: {type: integer, description: What it writes. Below newest_format until an upgrade is finalized}
        newest_format: {type: integer}
        machine:
          type: object
          description: What jigsaw doctor judges. lacks_options are the Java options that a new node would have too
          required: [held_agents, cores, most_open_files, memory_mib, heap_mib, advised_heap_mib, lacks_options]
          properties: {sync_ms: {type: number, description: The median of its latest 256 syncs}}
    Status:
      type: object
      required: [mission, now, answer, rules, blockers, shards]
      properties:
        now: {$ref: "#/components/schemas/Overview"}
        answer: {$ref: "#/components/schemas/Answer"}
        rules:
          type: array
          items:
            type: object
            required: [rule, answer, clear, violation, unknown, lost, contradicted, unavailable]
            properties:
              matched: {type: [boolean, "null"], description: "Whether an event has ever counted for the rule, or may have. Null for limits, and while it is not known"}
        blockers: {type: array, items: {type: object, required: [agent, squad, places, missing]}}
        shards: {type: array, items: {type: object, required: [shard, available]}}
    AuditEntry:
      type: object
      required: [revision, at, who, action, reason, changes]
      properties: {revision: {type: integer}, at: {type: string, format: date-time}, changes: {type: array, items: {type: string}}}

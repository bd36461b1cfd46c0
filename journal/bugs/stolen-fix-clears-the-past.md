# A stolen key's fix cleared windows from before the theft

**How it showed.** A fix that the thief sealed narrowed an earlier doubt. Revoking the key neither marked nor listed the Clears before the theft that rested on that fix.
A window that was still open, or held by another doubt, later became Clear. That also held for a thief's `recovered`.

**Cause.** A shard remembered recoveries but not later fixes, and only marked: it never put the doubt back.

**Fix.** For each agent the shard keeps up to 32 spans from a doubt's beginning to its fix (`NarrowedSpans`). A theft within one puts that span's earlier windows in doubt again,
wherever the agent has had a spell since. `key clears` reads from the mission's start.

**Test.** `StolenFixTest`. The simulation's `MarkReasons` works out from the log how far back a theft may mark.

**Cost.** None without a revocation. With one, a span's windows are questioned at places that the doubt reached only later in it.

**Not chosen.** A list for each agent and place, as for recoveries. By estimate, 6,000 agents that each reach 300 places while rebooting would take over 200 MB.

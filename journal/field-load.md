# A load with the faults of real fleets

**Problem.** `standard` logs are perfect, so a judge that holds verdicts against the logs cannot see a Clear that is right
about the log and wrong about the robots. `field` needs a truth behind the logs, and the same trace for the same seed.

**Choice.** The generator makes what each robot does, at true times along a continuous path, and a second stage makes what
it records. The rules are applied to the first, with no fix and no stamp, and `bench` fails if such a breach ends as Clear.

| clocks | for | against |
|---|---|---|
| each playing agent has its own wrong clock, corrected by real pongs | all of the library runs | stamps then depend on the run, so the judge would need a copy of every log. The dark squad's ten back-dated minutes cannot be played so |
| a bounded error, drawn at random | simple | it assumes what the library is meant to achieve |
| **the library's clock code, on modelled round trips** | a seed gives one trace, and a fault in that code would show | staging and doubt while a clock is unsure do not run. The agent's own tests cover them |

Only the last was built. A reboot is modelled too: the agent's links are cut and its feed is held, but it keeps its memory.

**The rates are guesses,** apart from the battery swap. A lost fix each half hour for each robot is already four a minute in a
work area, and each that includes an emission leaves the zones in reach Unknown for a minute.

**Does the check have teeth?** On the same trace, `tolerance: none` gives false Clears and the default gives none (`FieldTest`).

**What went wrong.**

- `standard` paths step 4 m in a millisecond at a cell's edge, so that noise never decides a crossing. No robot can do that, so
  `field` has no step, and its fixes flicker at the edge.
- The agent that is dark throughout got an `up` line and a `jam` line at the same instant, and the judge expected its first event.
- One late wait was 12.1 s in two runs of a seed. A reboot had caught a piece, and the stopwatch timed it from the end of
  another agent's pause. It now looks for the later jam first.
- The first two runs on a busy machine failed with Violations up to 110 s late: the live part began before the fleet had connected.

**Five minutes on a real cluster,** seed 5, at `c390cd8`, with `--quick`. Three nodes and the generator shared eight cores, so the
waits say little. The judge passed it. Of 8,017 windows that the robots really broke, 7,971 were Violations, 46 Unknown and none
Clear. 93.9% of the verdicts that an ideal monitor could decide came within 2 s.

# A MAVLink vehicle vouched for emission that it never reports

**Found by** a reading of the code.

**How it showed.** In a simulated story, a vehicle that may emit did so in a zone with a budget, and the zone was Clear. It was not run on real processes.

**Cause.** `LiveVehicle.Cameras.reported` named emission, though no MAVLink message becomes an `emit`. `WholeAgentPropertyTest` gave no vehicle an emitter.

**Fix.** A vehicle vouches only for its position and its camera's kind. The agent doubts whatever else the roster allows.

**Test.** `WholeAgentPropertyTest.aVehiclesEmissionIsInDoubtAndItsOtherRulesGetClear`.

**Cost.** `max_emit` has no limit by default. Until its row says 0, a vehicle logs a `blind` about every 2 s, and blocks the budgets in its reach. If the mission has one, the agent says what to do.

**Tried.** Nothing else can be right while the roster says that it may emit, and nobody reports that. A default of 0 would clear every budget for a vehicle with a radio, in silence.
`import` writes a 0 among its other guesses, and says so.

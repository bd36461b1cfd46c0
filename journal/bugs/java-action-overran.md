# The Java library did not doubt an action that overran

- **Found by** an independent tester (a model).
- **Showed.** `java_action_overruns_unseen`: a picture 10 s after its record left its window Clear.
- **Cause.** `act` timed only the sync.
- **Fix.** It records a `blind` for the whole call, also if the action throws.
- **Test.** `RecoveryTest`.
- **Cost.** None for a prompt action.
- **Options.** It could keep a fifth of the tolerance for the action, as the other clients do, but would then refuse actions that are in time.

**The doubt could still be lost,** as another tester showed: `act` did not wait for its sync, and a `close` during the action passed for a clean stop.
`TimedActions` now syncs it. At such a `close` it records the doubt so far and takes back `records_first`, so the time until the next run is blind too (`RecoveryTest`).

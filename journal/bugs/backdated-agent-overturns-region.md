# An agent that was added for the past turned a region's Clear into Unknown

**Found by** a reading of the code.

**How it showed.** On simulated nodes, a squad was Clear while no place was decided. `mission apply --from` an earlier time gave it an agent, and it
became Unknown with no mark.

**Cause.** A change may reach back to any window that no place has decided, and a roll-up of agents is no place.

**Fix.** The agent's shard notes the windows that had ended. Where all others are sealed in them, the roll-up is a Clear with evidence `lost` until
the new agent is sealed too. Its breaches there are marked `contradicted`.

**Test.** `BackdatedRosterTest`, seen to fail.

**Cost.** Nobody knows whether a reader saw that Clear, so the mark also appears where the others were sealed only after the change.

**Options and wrong guesses.** Refusing the order needs every shard's seals at one instant, and would refuse most changes of the past.

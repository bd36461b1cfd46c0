# A retirement that was dated in the past made a Clear roll-up vanish

**Found by** a reading of the code, and then shown on simulated nodes.

**How it showed.** An agent and its squad were Clear while no place was decided. A change retired or moved all the squad's agents from an earlier time. Those windows then had no roll-up, which reads as Unknown.

**Cause.** A [former member](reenrol-takes-back-rollup.md) kept a Clear only beside a new one.

**Fix.** A roll-up that has no member left is Clear wherever a former one is sealed.

**Test.** `BackdatedRosterTest.aClearSquadThatLosesAllItsAgentsStaysClear`, seen to fail. It holds on three real nodes too.

**Wrong guess.** The first fix made such a Clear complete even where only a revoked key had sealed the agent, as an independent tester (a model) showed with `key revoke` and then `agent lose`.
It now stays marked (`oneThatRestsOnAStolenKeyStaysMarkedWhenItsAgentIsLost`, seen to fail).

**Cost.** An agent that is sealed beyond its retirement, as by an `off`, has a Clear roll-up there even if nobody had seen one.

# Three stories of the agent break a promise (open)

**Found by** [the agent's property test](../whole-agent-test.md), in the 13,500 seeds from 400000. Each also failed before the latest fixes. None was traced, or run on real processes, so the test's own excuses may be what is wrong.

| seed | what breaks | the story |
|---|---|---|
| 410999 | a fix is logged where the vehicle was not | The agent starts while the vehicle has no fix and its link stalls. The fix returns before the agent has asked |
| 412642 | a picture is neither stored nor in doubt | A numbered feed reports it late to the library, on a full disk and just before a stop |
| 413375 | the same | A camera reports it late, while a renumbering link is cut. Then the agent is killed |

**Test.** The three cases of `WholeAgentPropertyTest` that are expected to fail.

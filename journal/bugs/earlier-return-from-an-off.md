# An off went on excusing after a return that was reported late

**Found by** [the agent's property test](../whole-agent-test.md), seed 512273.

**How it showed.** A robot had a kind that nothing reported, which is always doubt except during an `off`. For 3.8 s after its return it was not.

**Cause.** A quicker feed's later event ended the `off` first. The return itself then came with an earlier time, and found nothing to end.

**Fix.** Any line shortens what the last `off` covers, also once that has ended.

**Test.** `ReturnFromOffTest.aReturnThatASlowerFeedDatesEarlierEndsWhatTheOffExcuses`.

**Cost.** None.

# Before the first pong, an action was judged as misdated by the wrong clock

- **Found by** an independent tester (a model).
- **How it showed.** An emission with `t` in seconds was recorded for 1970, and its zone was Clear. With a clock that was a day slow, a true emission was refused, and its windows were Clear.
- **Cause.** The check for an action from before the mission ran when the line came, before the log had begun and the offset was known.
- **Fix.** A waiting line keeps its age, and is checked when it is dated. One that is over a year old is misdated even in an empty log.
- **Test.** `DatingTest.anActionThatIsDatedInSecondsIsDoubt` and `aBacklogOfARobotWhoseClockIsADaySlowIsNotBeforeTheMission`.
- **Cost.** Such a line is answered as recorded, and becomes doubt that quotes it.

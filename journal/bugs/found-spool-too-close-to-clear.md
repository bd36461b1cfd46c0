# A lost agent's spool could leave a close call Clear

**Found by** the simulation: `sweep --arrivals 1`, seed 1000000310.

**How it showed.** One window of a zone was `too_close` if the spool came first, and Clear if it came later. That can be a false Clear under the default
tolerance. Take a lookback of 10 s, a lost agent's emission stamped at 19.9 s, and another's at 30.1 s. Both may lie between 20 and 30 s.

**Cause.** A close call shows where its last piece is stamped, here from 30 s on. The loss held only the windows that could truly be broken, up to 30 s.
So the later window became Clear without the spool, and the earlier one with it.

**Fix.** A loss holds every window in which its pieces could show: two clock errors beyond the lookback (`Rule.lastCloseMs`). A `blind` needs no more,
since its windows never become Clear.

**Test.** `LateEvidenceTest.aLostAgentsLastEmissionIsTooCloseToALaterOneWheneverItIsFound`.

An independent tester (a model) then found that a revocation did not mark that last window, if a thief had sealed the log. It now goes as far as the loss
(`aRevocationMarksEveryWindowThatTheLostAgentsSealHadCleared`).

**Cost.** A lost agent leaves a zone Unknown for one more window, as it already did a site.

**Cells may differ.** In seed 1000000331 an agent was retired from 14 s, and gave a fix at 16.1 s. In 1000000310 a lost agent's last fix lay within a clock error of its
end. If the fix came first, it made a cell `too_close` just after that end. Otherwise the window was Clear by the operator's word, which no verdict waits to see broken.
Both answers are sound. The windows before the end allow for all that the others' speed allows, so no crowd from before it is left to show later. The check now allows this.

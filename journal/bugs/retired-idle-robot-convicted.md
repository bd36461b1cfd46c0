# A parked robot was convicted by its own agent after it was retired

**Found by** an independent tester (a model).

**How it showed.** The robot only said `alive`. Its agent repeated the last fix after the retirement, and each repeat was a final `limits` Violation.

**Cause.** A mission update left out an agent's own row unless its limits had changed, so it never heard of its end. And the log did not tell a repeated fix from a reported one.

**Fix.** The update carries the end of service. From then the agent repeats no fix, marks no window, and keeps its own doubt until the robot reports something. That cannot help
an agent that is out of range, or an order that is dated back. So a repeated fix has the field `still`, and neither it nor a `blind` breaks the limit. Both still count for the rules.

**Test.** `RetiredRobotTest`.

**Cost.** 17 bytes more for each second of an idle robot. Repeats by agents of 0.4.0 have no such field, and still convict.

# The check of routes took a contradicted Clear for a breach's end

- **Found by** `ALERTS_FOLLOW_VERDICTS`, at regional seed 21000000002, with an agent that [held its markers](unheard-rule-read-clear.md).
- **Showed.** "The route never hears of the end." It was repeated at 52dc6aa1, with `Uplink.review` pinging the active link while markers wait for a first pong.
- **Cause.** The check. A stray's own region proved a Violation in the mission's last two windows. The owner had called the last one Clear, and marked that as contradicted 21 ms later. The stray's region kept its alert firing, as any cluster does for a breach that lasts to the end. The check had noted the Clear, and not its mark. The changed agent gave only the timing, so any agent can do this, and no page is wrong or missed.
- **Fix.** `RouteCheck` expects no end if the last window has both a Violation and a contradicted Clear.
- **Test.** That seed on that build: it failed before, and passes. No seed of today's code is known to come this way.

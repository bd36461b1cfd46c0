# The summary of `mission apply` hid a change of `within`

**Found by** a run of the console at the standard load (K26).

**How it showed.** Only a budget's `within` had changed, and it printed "limits 70000 to 3000000", which reads as a raised limit.

**Cause.** A rule with new terms was described like a new rule, by the range of its limits.

**Fix.** The line names each term that changed, and says "limits between".

**Test.** `RuleChangesTest`.

**Cost.** None.

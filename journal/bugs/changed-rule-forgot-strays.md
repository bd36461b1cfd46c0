# A change of a rule dropped a stray's earlier pieces

An independent tester (a model) found it, with `borders/rule_change_forgets_strays_piece`.

**Cause.** The old notices bore the old terms' hash, and no lookback made new ones.

**Fix.** An owner reads a notice for every version of its rule. A home makes notices again for a new rule, which may take other pieces (`Lookback`). An owner that has yet to hear of a rule notes where its notices were, and goes back.

**Test.** `RegionsAsOneTest`.

**Cost and options.** The logs of agents that have left their bounds are read again. Under a wholly new rule, a long reading can come after the first windows, whose Clears are then marked.

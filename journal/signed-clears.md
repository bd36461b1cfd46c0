# Who signs that a Clear stands

A marker signs a log's beginning, and says nothing of what follows. Three things that follow can overturn a Clear: a return before an
`off` has ended, a late record, and a breach of limits by an agent that the roster excused. A forger needs no key to leave them out.

| option | why not, or why |
|---|---|
| Ask for a marker after every `off` | Covers one of the three, and a night's Clears could not be proved until morning |
| Include every agent's whole log | Nothing shows that a log is whole |
| Say in `verify` that a Clear may have been overturned | The forgery still exits 0 |
| **A node signs the claim** | Chosen. The logs are still judged again, so a node alone cannot prove a window that they break |

The statement names the fingerprint, so it is void after any change of the mission, a key or the revoked nodes. It has the node's time,
since a proof that was true when made cannot know of a later mark.

**Cost.** Every cluster's fingerprint changes once. An earlier proof of a Clear cannot be told from a forgery, so `verify` refuses it
and says to make it again. Where its evidence is gone, only the release that made it will pass it. Earlier proofs of Violations verify
under their own fingerprint.

## A parked agent that never returns

A Violation that counts an agent which is `off` has no proof until that agent signs something more. Take two histories: in one the
agent stays for ever, and in the other it returns a second after its `off` and leaves. Everything that it signs in the first it also
signs in the second, where the window is Clear. So whatever agents' signatures prove of the first, a forger can show of the second.

Only a node's word could tell them apart. That was not chosen, since one node could then convict a fleet. The windows up to the agent's
last marker can be proved, and `prove` says what the others wait for.

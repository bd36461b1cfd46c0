# A fault just as a drain was fenced held evidence for 6 to 11 s

**Found by** an independent tester (a model), on real processes.

**Cause.** In the joint state only the two survivors vote. With one of them silent, the other refused agents for want of a partner, and the leaver refused them too.
The move retreated after 2 s, but each refusal had doubled the agents' rest before their next call, up to 4.8 s.

**Fix.** A survivor that hears the leaver takes agents, since the retreat will make that one its partner.

**Test.** `FencedMoveTest` kills, crashes, pauses or cuts off each node at the fence. The longest wait for an acknowledgement fell from 6.0 to 4.6 s, of which 1.9 s
is the usual spacing of a quiet agent's acknowledgements.

**Not chosen.** Retreating once a survivor has been silent for 0.5 s: a loaded node's reports are often that late, so moves would go back and forth.

**Cost.** None.

# A region's admin could not resume it after a take-over

**Found by** an independent tester (a model).

**How it showed.** `cluster resume --region north` asked for a name that sees all that the nodes hold (`regions_admin_cannot_resume`).

**Cause.** She gets an excerpt if the slice has a neighbour's place. An excerpt came with no later keys, and the command needs them to find lost joins and revocations.

**Fix.** An excerpt comes with its own agents' public keys, and the command accepts one. The nodes still take the resume only from one who has all their regions.
Dropping the refusal alone would have let a resume pass over a stolen key that had been rotated in.

**Test.** `ExcerptKeysTest` covers the keys. Only the tester's script covers the whole command.

**Cost.** None.

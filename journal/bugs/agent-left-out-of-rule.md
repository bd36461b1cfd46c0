# An agent dropped out of a rule by how it was typed

**Found by** an independent tester (a model). Release 0.6.0 has it.

**How it showed.** Its trespass was Clear with the tags `drone/heavy` or `drone，heavy`, a column `tag2`, a rule's `agents: [d-1]`, or a permit's row that began with `#`.

**Cause.** The readers looked for near misses only among whole tags and headings.

**Fix.** `UnlistedWords` goes by values: a word that a rule asks for is refused wherever a row has it and it does not count. More headings such as `tag` and `kind` would also have refused an asset's tag.
A rule's tag that nobody carries is refused if it is somebody's name. A permit may still be called `#4711`.

**Test.** `OneChangeOfMissionTest`, ten cases that failed before.

# Where 0.6.0's documents promised less than the brief

An independent reader (a model) marked these in its list of promises. Each was held against today's [known issues](../docs/reference/known-issues.md), by reading. "Open" means that the narrowing still stands, and that nothing shows it must.

| promise | narrowed by | outcome |
|---|---|---|
| P2: never all-clear over a gap | the roster's limits; clocks; cameras | A limit that is seen to be passed no longer excuses. One that is passed unseen cannot be told from one that is kept. The [cameras and the uneven link](agent-limits.md) have no fix. **Open:** the false Clears under Robots |
| P6: every missing range is listed | gaps past the 96th share an entry | Kept. The entry covers them all, and says `in_part` |
| P7, P212, P222: a verdict is final | two lost disks, the override, a restore | [No fix](limits-with-no-fix.md): nothing that is left knows the verdict. Lost history is now doubt, where it was a plain Clear |
| P8, P20, P214, P311, P312: 5 s | a restart of all, `add-region`, a large take-over, `--long-lookbacks`, ten times the fleet | **Open** |
| P9, P22, P210, P211: through faults | one faulty machine at a time | Two of three are a majority. The waits of a pair have [no fix](bugs/waits-of-a-pair.md), but for one that is **open** |
| P10, P276: nothing is dropped | a full spool refuses, and records `blind` | Kept. The brief allows a refusal, and a disk is finite |
| P16, P313: rules do not stay Unknown | a robot with no `range`, or that neither records first nor recovers | No fix: such a robot may have been anywhere, and done anything |
| P19, P243: borders | a stray in a cut; a difference of times | A lag that the link's delay hides is [fixed](bugs/regions-times-taken-as-equal.md). What happens beyond a cut cannot be seen |
| P33: an Unknown after 2 s | overload after an outage; many blockers | **Open** |
| P38: `recovered` lifts doubt | the mission's end; a blind crowd | The first is fixed. See the known issues for the second |
| P45, P48: permits and geozones | a permit order's pause; daylight and ellipsoid layers | Not built. Each is Unknown or a refusal |
| P76: an order for several regions | it may reach only some | **Open.** The command says which, and can be given again |
| P226: a rollback | it may go unnoticed | Running agents now tell of it. With none, there is [no fix](history-numbers.md) |
| P230, P247: files and agents of 0.5.0 | upgrade steps | Kept. Promise 9 begins with 0.6.0 |
| P232, P244, P252: homes, `add-region`, mirrors | an agent keeps its first squad; one shard and no plans; no mirror without a third region | Not built. `add-region` refuses and says how to go on |
| P240, P242: borders' budgets | a breach that needs guests' events waits for them; summed zones name regions | Kept: a Violation must name its events. **Open:** a summed zone has no proof |
| P248: `cluster resume` needs all regions | | The manual was wrong |
| P249: `lost` only after `agent lose` | | Kept. Until then the robot may only be jammed |
| P254: a Violation's events never expire | a place that is added in a cut | [Fixed](bugs/expiry-overtakes-added-zone.md) but for a replica that no peer hears |
| P260: a stolen key's Clears | they count as Unknown again | Kept. Promise 2 demands it |
| P265: confinement | a shared verdict names other regions' agents | Kept. Promise 2 demands it |
| P270: evidence is checked | unlogged actions; a node's key | Nothing shows an unlogged action. A Clear's proof now needs two nodes. **Open:** the rows under Access |
| P280, P300, P302: times and cameras | lines with no known clock; `:stills`; a router that renumbers | [No fix](agent-limits.md) |
| P310: bytes into the mission tier | 9 to 15% through faults | A target of speed, which this release does not touch |

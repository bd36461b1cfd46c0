# The verdict ledger

**Problem.** The standard load settles 3,440 place-windows every 10 s, 7.4 million in six hours. The feed needs them in
the order decided, `verdicts` needs them by place, memory must stay flat, and a member must be able to prove that its
copy is complete.

**Options.**

| option | why not, or why |
|---|---|
| Records in the Raft snapshot | Memory and every snapshot grow with the mission's age |
| The feed alone on disk, scanned for each query | Measured below: about 400 ms, even for one place |
| Index only what is not Clear, and take absence as Clear | A lost index entry would become a Clear |
| A key-value store | Its files differ between members, so it needs its own repair, and it cannot run in the simulation |
| **One file of feed blocks and chained history blocks** | Chosen. One hash in the snapshot covers both, and repair is copying bytes |

**Measured** with a throwaway driver on `Ledger` alone (a shared AMD EPYC machine, warm page cache): 2,160 windows of
3,440 places, 10% of them first Unknown with ten blockers, 1% Violations with four events, all drawn at random.

| figure | value |
|---|---|
| records | 8.2 million |
| file, index included | 27 MB, against 236 MB for the same records written whole |
| the ledger's part of the snapshot, at 1.5 h and at 6 h | 847 KB, 876 KB |
| appending one window | 3.9 ms |
| one place's history | 0.03 to 0.3 ms |
| every place's history (151,000 runs) | 57 to 106 ms |
| decoding the whole feed | 380 to 530 ms |
| checking the file | 23 to 91 ms |

The check is cheap enough to run in full at every start, so there is no record of what was checked before.

**The file is never cut back** to the snapshot at a start. A member may adopt a peer's snapshot and that peer may then
lose its disk; the third member's bytes past its own snapshot are then the copy that is needed. Replay rewrites them
unchanged.

**What failed.** Repair first noticed another history only by the hash at the end. A shorter one never got there: it asked
its peers for an offset in the middle of their block, for ever. Peers now say when they have bytes but no block at an
offset, and the member then fetches from the start.

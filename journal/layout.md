# The layout of stages

## The problem

A review of 0.7.0 found the design sound and hard to see. One module, `core`, had 48,000 lines. `core.decide` had 83 files and `server.http` 90.
The client depended on the module with the shards, so every Java reader pulled in Raft. Regional code lay in most modules, and some seventy words were the project's own.

Bugs were being fixed meanwhile, and work on speed was to fork straight afterwards. So the move is a script, `scripts/layout`, which runs on whatever
main is by then, and on open branches.

## What the real dependencies allowed

The review drew eleven folders. Maven's modules cannot form a cycle, so each choice below came from the graph of which class uses which.

- **`model` keeps the package `jigsaw.core`.** Users' programs import `core.spec.Roster` and `core.log.Event`.
- **`rules` holds only the types.** `Rulebook` and the interfaces stay in `model`, since changes of a mission need them. The types were already found by `ServiceLoader`.
  The cost is that the model's tests which need a real type now run in `rules`.
- **`summary` is the fold, without the reporting.** `squad.report` reads a stripe's state, and intake and replication call it, so it lies between two parts of `evidence`.
  The agent uses the fold's checks of limits, which is another reason to keep `summary` free of I/O.
- **The HTTP API is in `node`, not `operator`.** Its routes call mirrors, take-overs and joined reads. In `operator` it would have made a stage import `regions`.
- **`api` is new.** A cluster's folder holds a `Configuration`, and the feed comes in the ledger's blocks, so the client needs both. They could not go into `model`, or each robot would get Protobuf.
- **`tools/local` and `tools/check` are new.** Making a cluster needs the placement planner, which kept the client tied to the control group. Checking a trace needs the decider, which kept `files`, and so the agent and the client, tied to it.

## Regions

There were two ways to treat regional code that a stage still calls.

1. Put it in a module of `regions/` that lies below the stages. The folder would look finished, but the stages would import it, and nothing would push back.
2. Put `regions` above all stages, with only what no stage calls. The rest stays in its stage, in a package named `region`.

The second was chosen. Maven then refuses any import of `regions` by a stage, and each owner finds their regional work in one place. Each import of a `region` package by a stage
is a ceiling in `scripts/structure/ceilings.txt`. Once a package has no such import, moving it to `regions` is a rename.

`HomeStatement`, its helpers and `OwnersNeeds` could have gone to `regions` at once, and did in the first rehearsal. But the judge's tests use them, and are the build's longest.
They then had to wait for `operator` and `regions`, which took 85 s on a busy machine, so those classes stay in `region` packages.

## Cycles

Three knots of classes were too large for one package: 31 in `consensus`, 36 in `core.decide` and 73 in `server.http`. The first guess was that these needed redesign.
In fact each hung on a few static members, such as `Group.NO_LEADER`, or a helper that reads a JSON field and lived in `AdminEndpoints`.
Moving fifteen such members, and giving one logger its own class's name, let those packages be split and left no cycle anywhere.

**`jigsaw.agent` stays over 30 files.** `RobotAgent` at its top and `Line` at its bottom are both documented, so both stay in that package. Any package for the classes between them
would form a cycle with it. One large package seemed a smaller harm than a list of cycles that is not empty.

Splitting costs privacy: about 1,800 declarations become public, those of tests included. The compiler's own analysis says which, so no more are opened than must be.

## Words

Names are replaced by what the compiler says they refer to, and only in the packages where the word is private: *ground* is a region's territory in `core.region`, and the ground in `HeightBand`.
Strings, the constants of enums and Protobuf's names stay, as they are stored or shown. Some choices differ from the review's table.

| word | becomes | why not as proposed |
|---|---|---|
| stint | serving period | `ServicePeriod` already means an agent's whole service |
| stray | out of bounds, but *strayed* stays | it is a cause that users read in verdicts |
| trespass, intrusion, visit | `OutOfBoundsDoubt`, `OutOfBoundsArea`, `OutOfBoundsPiece` | three classes needed three names |
| spell, at borders | tenure | there it is a leader's time in office, and no gap |
| post office | `BorderRouter` | there is a `Router`, and no two classes share a name |

Logs name the class that wrote a line, so those names follow the classes.

## Checks

`FormatGuardTest` and `ArchitectureTest` chose packages by name, so moved code would have left them silently. They now take every package. That brought 55 more encoders under the guard, the agent's spool among them.

The ceilings are read from source, in Python, for two reasons. Class files hide the use of a constant, and so hid the cycle of `core.log` and `core.spec`. And recording them takes seconds, with no build.
A count that falls does not fail the build: with eight branches open, each would have to rewrite the same file at every step.

## The move itself

It was made in `6d7232a7`, in two minutes and with no hand edits. `./run-tests` then passed whole. The script was deleted once no branch needed it.
`git show 6d7232a7:scripts/layout/words.toml` gives the old and new names, which a reader of older entries will need.

# A repeated resume or stand-down went by the present

**Found by** an independent tester (a model): `operator/restore_moves_resumed_agent`, `suspects/lost_stand_down_cannot_be_repeated`.

**How it showed.** A repeated `agent resume` took the robot's latest fix for its base, which made a false `limits` Violation. A repeated stand-down was refused, as its robot was rightly off.

**Cause.** Both orders read what is sealed now, and running agents have by then sent everything again.

**Fix.** A resume for a time that has passed needs `--at`. A stand-down for such a time asks for no marker; what its agent owes from before is still awaited. Each order about the mission, permits, agents or keys prints the command that repeats it, with
its times and bases (`RepeatCommand`). Other orders print none: they have no default that moves, and their options may hold secrets.

**Test.** `RepeatedOrderTest`, `RepeatCommandTest`.

**Cost.** One more line on standard error.

**Options and wrong guesses.** The last fix before `--from` is not the first order's base either: that was the last one sealed when the order was given, which may be hours earlier.
The first fix for stand-downs asked for markers only up to their time. It passed its unit test and failed the script: those markers were lost with the disks, and the robot was off.
The printed command first had no time for an order in several regions, whose lines begin with a region's name. An independent tester (a model) saw that.

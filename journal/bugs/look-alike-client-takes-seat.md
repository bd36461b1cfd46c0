# Another program that sent the same lines ended the doubt about a dead client

**Found by** a reading of the code.

**How it showed.** A camera with no `concerns` died. A radio connected and said `alive`, as the camera had, and the site was Clear.

**Cause.** Nothing but its lines described a client.

**Fix.** `LocalPeers` asks the kernel for each peer's command line. Unless both name the same `concerns`, only the same program takes a seat. One that has just ended its own work takes no other's. Each program that hangs up unheard has a seat of its own.

**Test.** `SuccessionTest.anotherProgramIsNotTheCameraWhateverItSends`, seen to fail, and `LocalPeersTest`.

**Cost.** Beside other clients, one with no `concerns` whose command line changes, or is hidden by a container, leaves doubt until it is retired. The agent says how. Two programs behind one command are still one to the agent: see [the limits](../agent-limits.md).

**Tried.** Letting no such client come back was rejected: two plain clients would never be Clear after a restart. Asking for the same program also of a client from an earlier run, whose lines had waited, left lasting doubt in three of 2,500 seeds.
Letting any client take a seat whose concerns it included was wrong too: an independent tester (a model) showed that a restart of the robot's main program then ended the doubt about a dead radio.
`aProgramThatStartsOrRestartsIsNotAnotherThatReportedLess` holds that.
The same tester showed that a program which exits as it connects has no command line, and left a seat that nobody could take. It has reported nothing, so any new client takes that seat.

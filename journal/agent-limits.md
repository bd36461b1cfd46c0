# What no agent can do

| case | why no fix is possible |
|---|---|
| After a restore, events beyond an agent's last 64 MiB are gone | It takes the loss of a squad's disks, and a backup that is older than all that the agent keeps. Keeping all since the last backup needs a disk with no bound where backups are rare, and a robot's is bounded. Any bound moves the case and does not remove it. The agent names the lost numbers, and they stay Unknown |
| So are those of an agent of 0.4.0 | It deleted them at their acknowledgement, so no copy exists |
| K48: nothing answers at any address that the agent knows | It has nobody to ask. It tries every node that it has heard of, by name, and a drain keeps the last of them. A new node at any old name or address is enough |
| K51: a silent numbered source holds the robot's other events for up to 30 s | The log is in time order, and an event of the next window follows a marker. Going on sooner either signs for the silent source, which can give a false Clear, or turns each shorter pause into doubt for a whole lookback. The 5 s run from when the cluster has the pieces |
| On a link whose every round trip takes over twice the tolerance, a robot's clock is wrong by just the link's asymmetry. Its stamps can prove a false Violation | Every packet is as with a right clock on an even link. Holding those back too would mean that no breach pages over a satellite link. Such stamps never give a Clear |
| A robot with no numbers acts after its agent was stopped cleanly in an `off` | Nothing on the robot writes it anywhere. Doubt for that would be doubt for every night |
| A camera streams, or records with no change of its card's room or its recording's length, only between two answers | MAVLink keeps no count of recordings or streams. Asking more often only shortens the second. Doubt between all answers is doubt always |
| A router loses every packet of PX4's last picture, and renumbers the rest | PX4 gives no total, and sends a report only as it is made. Each trigger is several packets, of which any one counts, and the next picture's number marks the Clears. Doubt after each last picture would be doubt always |

## A clock that is wrong by a slow link's asymmetry (K107)

A packet shows only its delay plus or minus the clock's error. Take a robot with a right clock and 1 s each way, and one whose clock is 1 s fast, with 2 s up and none down, that does everything 1 s sooner.
Both stamp each event and ping alike, each arrives at the same time of the cluster's, and each answer at the same time of the robot's. So the agent and the nodes have the same input in both.

Let a picture of the first lie just within a lookback of another robot's. That is a true breach within every assumption, so promise 4 demands a Violation. The second's picture lies outside, and gets the same record.
To doubt stamps by half a round trip would only trade the false Violation for a broken promise 4, and the second robot is outside the promises, since its clock is beyond the tolerance. Neither gets a Clear.

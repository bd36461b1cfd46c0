# What no agent can do

| case | why no fix is possible |
|---|---|
| After a restore, events beyond an agent's last 64 MiB are gone | It takes the loss of a squad's disks, and a backup that is older than all that the agent keeps. Keeping all since the last backup needs a disk with no bound where backups are rare, and a robot's is bounded. Any bound moves the case and does not remove it. The agent names the lost numbers, and they stay Unknown |
| So are those of an agent of 0.4.0 | It deleted them at their acknowledgement, so no copy exists |
| K48: nothing answers at any address that the agent knows | It has nobody to ask. It tries every node that it has heard of, by name, and a drain keeps the last of them. A new node at any old name or address is enough |
| K51: a silent numbered feed holds the robot's other events for up to 30 s | The log is in time order, and an event of the next window follows a marker. Going on sooner either signs for the silent feed, which can give a false Clear, or turns each shorter pause into doubt for a whole lookback. The 5 s run from when the cluster has the pieces |

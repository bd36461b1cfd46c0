# The feed left out Unknowns at normal load (K59)

**Found by** a reading of the manual against the contract.

**How it showed.** Once one squad of 40 had been dark for half an hour, its places had no record in most windows, even in a mission with one place. During such a pause no
new blocker got an incident, and none that returned lost it. After an outage, a large fleet's Unknowns also waited for a further window.

**Cause.** [The pause](../silent-fleet.md) went by the list's length alone, and only a settled window ended it. Withheld Unknowns were dropped from the queue.

**Fix.** All places share 262,144 names a window, and a list within its place's share is always repeated: 76 in the standard mission, and any in a small one.
A longer list pauses only until that share has paid for it, unless no agent has been sealed since. A place's last window always gets its record.
Withheld Unknowns come as soon as the fleet has had its time to call in.

**Test.** `LargeFleetTest`, `RoutineQueueTest`; seen to fail. They were not run on real processes.

**Cost.** By arithmetic, up to 262,144 names in every window for good, where the standard mission had 55,040. This was not measured.

**What is left.** Longer lists cannot come in every window. With the standard fleet silent they are 20 million entries, or over 1 GB of JSON, for each reader
every 10 s. Unknowns after an outage have [their own page](unknowns-withheld-after-outage.md).

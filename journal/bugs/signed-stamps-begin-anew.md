# Signed packets after a reboot were dropped in silence

- **Found by** an independent tester (a model).
- **Showed.** `import --signing-key` lost a log's second flight, and `check` exited 0.
- **Cause.** PX4 counts its timestamps on from a stored one after each boot. Only timestamps behind those of an earlier run got a note.
- **Fix.** Ten stale packets in a row get a note. In a log, over 10 s of them are refused, with the byte at which to cut it. Exact repeats, as from a second radio, count for neither.
- **Test.** `TlogTest`.
- **Options.** Taking timestamps that begin anew would take any replay too. Refusing at once would refuse ordinary logs: by MAVLink's C library, a vehicle takes up the timestamp of the first
  signed packet that it accepts, so a station lifts them within seconds. A live agent's questions do the same, unless the link is one-way.

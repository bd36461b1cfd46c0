# Four failing seeds in which a false Clear was not ruled out

Found by sweeps of the simulation. Each was run again on its own commit, and failed as before.

| seed, at 3d9943b2 | what happened | with the code of that fix applied |
|---|---|---|
| `--region-losses` 9107000045, 9107000286 | A Clear went back to a `no_fix` Unknown [after a take-over](lifted-clear-goes-back-after-take-over.md) | both pass |
| `--region-orders` 9007010738 | A neighbour never learnt [an order's outcome](abandoned-order-stayed-at-a-neighbour.md) | passes |

The seven seeds that hung in the judge were not written down, and have not been run again.

**`--arrivals` 20061030037, at 627d7fb4.** One order of arrival ended with a Clear for second 15 of a cell for two, and another with `no_fix`. Printing the stays that were weighed showed why.
One agent was inside, and a second had no fix from 15.000 to 15.250 s. A third had been retired since 7 s, and flew on. Its fix at 16.250 s showed that it could have been inside at 15.150 s.
With prompt markers the window was Clear at 16.101 s, before that fix. With a jam it settled at 17.100 s, and the three together were too close.

The logs show no breach, and the Clear rests rightly on the retirement. The retired agent's close call now [marks it](seeds-with-needless-marks-and-names.md).

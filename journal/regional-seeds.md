# New regional seeds for 0.6.0

The aim was 100,000. In the idle time of a busy machine, 3,850 were begun.

| option | commit | first seed | begun | passed | failed | hung |
|---|---|---|---|---|---|---|
| `--region-losses` | 3d9943b2 | 9107000000 | 600 | 598 | 2 | |
| `--region-orders` | 3d9943b2 | 9007010000 | 800 | 798 | 2 | |
| `--regions` | a99a90e2 | 21007020000 | 1,200 | 1,197 | 1 | 2 |
| `--region-losses` | f6de324d | 9107030000 | 400 | 400 | | |
| `--region-shards` | f6de324d | 9007040000 | 150 | 150 | | |
| `--regions` | f6de324d | 9507050000 | 400 | 399 | 1 | |
| `--region-losses` | f6de324d | 21007060000 | 300 | 292 | 3 | 5 |

Two sweeps hung in the judge's parallel streams, which cost over an hour. Their passes are worked out from the threads that were left.

| seeds | failure | state |
|---|---|---|
| 9107000045, 9107000286 | A Clear went back to a settled Unknown | [Fixed](bugs/lifted-clear-goes-back-after-take-over.md). [Both pass with the fix](bugs/seeds-that-might-hide-a-false-clear.md) |
| 9007010275, 9007010738 | A guest of an abandoned order stayed | [Fixed](bugs/abandoned-order-stayed-at-a-neighbour.md). The second passes with the fix too |
| 21007020106 | A needless Unknown | [Fixed](bugs/many-blinds-were-not-narrowed.md) |
| 9507050166, 21007060043, 21007060123, 21007060155 | A site's right Unknown names an agent that the oracle does not allow, as `blind` or `too_close` | [Fixed](bugs/seeds-with-needless-marks-and-names.md) |

# After two restores, the feed's last record of a Clear window can be Unknown (open)

**Found by** the simulation: `--restores 1`, seeds 910008555 and 920008984.

**How it shows.** A reader follows the feed through two restores, each beside another empty disk. It gets a Clear, then an Unknown for that window after the first restore, and nothing after the second. A query says Clear.

**Likely cause.** Only the second restore has the backup that holds the Clear. Its record then lies before the reader's cursor, and the window is not decided again.

**Test.** None but the seeds. It was found too late to try a fix, and was not run on real processes.

# A manual that a newcomer can read

An independent tester (a model) needed 20,000 words and 50 defined terms for a week's work, and could not follow many sentences. Each earlier round had kept
the manual's length down by packing sentences, and each fix had added its corner to the users' pages.

Two things made it shorter, and neither was packing:

- **Leaving out** what `--help`, the API's description or the product's own messages say.
- **Moving** what only a developer needs into `docs/internals`: the margins of near misses, the table of MAVLink messages, the protocol's optional frames, the format of a proof, and what `import` recognises.

| words | before | after |
|---|---|---|
| README and the pages outside `docs/internals` | 47,500 | 35,000 |
| of those, the robot's page | 2,787 | 792, and 1,250 for authors of clients |
| the changelog | 11,498 | 6,690 |

About 9,000 words of that difference moved to the internals, and still have to be kept true there.

The first page is tested by typing its own blocks into a shell, and comparing the output with the samples that it shows.

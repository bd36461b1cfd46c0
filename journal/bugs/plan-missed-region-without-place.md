# A plan for a rule missed a region with no place of it

An independent tester (a model) found two ways. A planned place never came after its region had given up its last other one. And a region that got its first place after a plan for the terms kept the old terms for good.

**Cause.** A region states a rule only while it has a place of it.

**Fix.** A planned place brings its rule back (`MissionApplication`). The rehearsals give each region's eventual terms, and an order that would divide them is refused with the steps that work (`ShareRehearsals`).

**Test.** `RegionsAsOneTest`.

**Cost and options.** That refusal. To carry it out would mean copying a plan into a region, under another number that its author never saw.

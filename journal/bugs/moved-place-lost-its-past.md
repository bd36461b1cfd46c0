# A place that had moved lost its past

An independent tester (a model) found it, with `borders/moved_place_loses_its_past` and `suspects/moved_places_past_has_no_proof`.

**Cause.** `NamedHomes` kept one home for each name, and questions went only there.

**Fix.** It keeps each home with its time. Questions go to all, Clears are signed by the home of their time, and an incident belongs to the home of its last window.

**Test.** `NamedHomesTest`.

**Cost and options.** One proof of Clears cannot span the move, as it rests on one region's slice.

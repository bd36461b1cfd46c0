# Names with decomposed accents were refused as typed

**Found by** an independent tester (a model).

**How it showed.** The files spelled `Süd` with a combining accent. `incidents`, `agents`, `verdicts`, `watch` and `alerts add` called the same name unknown when it came from a keyboard.

**Cause.** These compared the characters, and not the names.

**Fix.** Each now takes the mission's own spelling of the name, and so does `report`.

**Test.** `SelectionsTest` holds the HTTP routes. `watch` and `alerts add` were checked only with the tester's script.

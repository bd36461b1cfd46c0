# A mission with over 16 MiB of places could not be changed

**Found by** an independent tester (a model).

**Cause.** `mission apply` sent all the files, and an order's body has at most 16 MiB.

**Fix.** The order names the places that the cluster has already by their numbers, and sends only the rest (`KeptPlaces`). The node reads the files with
the same checks as before. A larger body would have made a node parse up to 256 MiB within its heap.

**Test.** `KeptPlacesTest` compares random edits with the whole files. It is of a new interface, so it was the tester's script that failed before; that now exits 0 with 22 MiB.

**Cost.** One more field of the order. The roster and the areas still travel whole.

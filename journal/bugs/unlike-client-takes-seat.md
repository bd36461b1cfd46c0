# A client that was nothing like a dead one ended its doubt

- **Found by** a reading of the code, and an independent tester (a model).
- **How it showed.** A camera died. A radio's client connected and said only `alive`, and the site was Clear. So it was if the camera had only said `alive` and the radio emitted.
- **Cause.** A client that had reported nothing could hold any seat without `concerns`, and any client could hold a seat that had reported no action.
- **Fix.** The two must have said the same sort of line. The exceptions are the only program of a robot, and an idle client just after the agent's restart. A client that has acted does not retire a seat that never has.
- **Test.** `SuccessionTest.aCameraThatHasOnlyIdledIsNotReplacedByAClientThatDoesOtherwise` and `aClientThatOnlyIdlesIsNotTheCameraThatTookPictures`.
- **Cost.** A camera with no `concerns` that connects again is in doubt until its next picture. Programs that have sent the same lines are [told apart by their command lines](look-alike-client-takes-seat.md).

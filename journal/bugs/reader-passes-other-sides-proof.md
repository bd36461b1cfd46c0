# A reader that changed sides missed a Violation

**Wrong answer.** A reader is shown only its own side's proofs, and its cursor passes over the others', which their owners bring a moment later. If a cut came in that moment and the reader then went to the
prover's side, it never got the Violation that everybody else there had, until the cut healed.

**Fix.** The cursor names such proofs until the owner brings them, and the prover's nodes send them first. Showing them at once would have been simpler, but a query on the reader's own side would then have said Unknown after its feed's Violation.

**Test.** `ShownProofsTest.aReaderThatGoesOverToTheProversSideGetsWhatItHadPassed`.

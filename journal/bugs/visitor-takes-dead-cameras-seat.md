# A visitor ended the doubt about a dead camera

- **Found by** an independent tester (a model).
- **How it showed.** A radio reported one emission and said `end`. The site was Clear with the camera still away.
- **Cause.** A first line with no concerns took any seat, and what the seat had reported was forgotten.
- **Fix.** A client holds only a seat that fits what it names or reports. If it ends before it has shown all of that, the seat is vacant again.
- **Test.** `SuccessionTest.aVisitorDoesNotEndTheDoubtAboutADeadCamera`.
- **Cost.** A restarted client that names no concerns, and ends without repeating each kind of event, leaves doubt until it is back. One that never named or reported an action cannot be told from a visitor.

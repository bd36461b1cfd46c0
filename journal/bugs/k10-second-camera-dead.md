# A second camera with a dead link was Clear

**Found by** a reading of the code, and shown by an independent tester (a model).

**How it showed.** With one of two cameras never heard and no `--camera`, the site was Clear.

**Cause.** Doubt ended when any one camera was heard.

**Fix.** A vehicle's kinds are in doubt unless its cameras are named. The test that expected the doubt to end now expects it to last.

**Test.** `UnheardCameraTest.oneCameraThatIsHeardRulesOutNoOther`.

**Cost.** Every MAVLink vehicle with kinds needs `--camera`.

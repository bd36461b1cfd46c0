# The example project asked for the library of 0.6.0

**Found by** an independent tester (a model), who read `examples/pom.xml` after the version was raised. A user who followed the installation page could not have built it.

**Cause.** `scripts/test-package` gave Maven the version, which hid the file's own.

**Fix.** The file has 0.7.0, and the check builds the example as it is shipped. It failed with the old file, and passes with the new.

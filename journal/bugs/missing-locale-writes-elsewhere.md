# With a locale that is not installed, files went to another folder

**Found by** an independent tester (a model).

**How it showed.** With `LANG=de_DE.UTF-8` and no such locale, `jigsaw init` in `Übung` wrote to `??bung`.

**Cause.** The launcher looked at the locale's name, not at whether it exists. `Main` checked the arguments for undecoded bytes, but not the
working folder.

**Fix.** The launcher asks `locale charmap`, which also complains of a missing `LC_TIME`: the JVM then falls back to ASCII as well. `Main`
checks the working folder too.

**Test.** `LocaleTest.soTheyDoWithALocaleThatIsNotInstalled` and `aWorkingFolderThatTheLocaleCannotDecodeIsRefused`.

**Cost.** One more short process at each command's start.

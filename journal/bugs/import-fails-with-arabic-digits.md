# `import` failed under a locale with Arabic digits

**Found by** an independent tester (a model).

**How it showed.** It wrote `fix: ٥m`, and refused its own file.

**Cause.** About a hundred formats use `%d` in the default locale.

**Fix.** `Main` sets the root locale, which covers them all.

**Test.** `LocaleTest.numbersAreWrittenInAsciiDigitsInAnyLocale`.

**Cost.** None.

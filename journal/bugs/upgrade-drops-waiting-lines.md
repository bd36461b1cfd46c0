# Lines that 0.4.0 recorded out of range became doubt at the upgrade

- **Found by** an independent tester (a model).
- **How it showed.** 0.4.0 recorded both kinds before it first reached the cluster. The new agent stored neither, and the site had no Violation.
- **Cause.** An earlier run's lines were dated only if that run had noted its boot, which 0.4.0 does not.
- **Fix.** [They keep their time](../sleep-or-set-clock.md#lines-that-040-left-waiting) if they fit this boot.
- **Test.** `InheritedLinesTest`.
- **Cost.** Their span is in doubt too. If [the clock may have been set](clock-set-before-upgrade.md) since, they are only doubt.

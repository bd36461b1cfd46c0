# The speed check missed a slight breach in a noisy log (K21)

**Found by** `SpeedCheckTest`, which compares it with every pair of fixes.

**Cause.** Beyond 128 fixes that still constrain, it kept the outermost on 32 bearings. Those stand for the rest only to 0.5% of a distance.

**Fix.** It keeps 256 bearings, as retention does. What is left, 0.01%, is the error of the distances themselves. A thinning waits for as many new fixes as
the last one left.

**Test.** `SpeedCheckTest.theSlightestBreachIsFoundInANoisyLog`. The comparison with every pair now allows 0.01%, and not 0.5%.

**Cost.** A thinning takes eight times the arithmetic. An agent that circles within `position_error` above its top speed may keep 514 fixes.

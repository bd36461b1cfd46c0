# No test lost and repeated every kind of order

`RepeatedOrdersTest` does, on real processes: once in a region's restore, and once in a take-over. It compares rosters, keys, places, plans, people, routes and verdicts, and fails on a kind of order that it does not give.

Its first whole run showed [a grace that moved](bugs/repeated-rotation-trusted-old-key-longer.md). Two of its own assumptions were wrong. A robot that resumes at another base, and is never heard, rightly leaves the lost time Unknown.
And a restored region gets people's names back from its neighbour, so repeating those orders is refused.

It took 14 minutes on three cores beside a build, and is tagged `slow`.

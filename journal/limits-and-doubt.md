# Checking speed exactly, and where doubt begins

## Any two fixes

The rule is about *any* two fixes, and comparing neighbours is not enough: 30 m of slack twenty times a second is
600 m/s. Comparing all pairs is quadratic, and comparing with each window's anchor misses pairs inside a window.

If fix B is within `max_speed * time apart` of an earlier fix A, without using the error allowance, then by the triangle
inequality everything that B allows, A allows too, and A can be forgotten. An honest agent below its top speed keeps one
fix. The set grows only while noise outruns the top speed, as for a fixed sensor with `max_speed` 0. It is capped at 128
by dropping the fix closest to being implied, so only there is the check not exact.

## Blind spans

The contract says that lost evidence blocks "the places that the agent could reach during its span, from the span's
start". Read literally, a ten-minute `blind` blocks a place 10 km away in its very first window. But that window is
rightly Clear by reach if the `blind` is still unsent, so the answer would depend on the order of arrival, and `check`
would disagree with the cluster. Doubt therefore starts at the first window in which the agent could have arrived.

For the same reason, two consecutive fixes prove a stay even inside a blind span. They may arrive before the `blind`
does, and a Violation cannot be taken back.

## The digest

Chaining the hash through every event would make checkpoints trivial, at one SHA-256 block for each event. Hashing each
window's events as one stream takes a block for about nine events. The JDK cannot save a half-finished hash, so a
restarted replica reads the open window's events again. Segments are cut by event time and not by markers, so a replica
can hash events before their marker arrives, and one marker seals all the windows before it.

# A recovery dropped the second action of one kind and millisecond

- **Found by** a reading of the code.
- **Showed.** In both clients, a missing action was taken for a repeat of its kept twin. If the twin was given after it, that was doubled.
- **Cause.** An action was known again by its time, type and kind alone.
- **Fix.** A repeat must match in every field. One that differs is a `blind` of its millisecond, which `recovered` leaves, until the kept one is given too: then it is stored. If a recovery leaves out a kept action, what seemed repeats may be new, and their span stays in doubt.
- **Test.** Those with `twin` in their names, in `robot-clients/tests/wire.py`.
- **Cost.** A program that recovers with other fields than it first gave, or gives only some kept actions again, stays in doubt through the last such action.
- **Options.** Storing whatever differs would double each action of a program whose own log is rounded or lacks a field.
- **Open.** A program gives only what is missing, and each kept action has a missing twin that is equal in every field. Its calls are those of a whole recovery with nothing missing. Doubt there would leave every recovery in doubt. A field that differs, such as a counter, avoids it.

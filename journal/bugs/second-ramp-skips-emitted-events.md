# A second ramp made a projection skip emitted events

Found by a model tester of clients.

**How it showed.** Versions 2 and 3 emitted an event that version 1's projector did not know. While version 3 ramped, a run of version 2 gave the totals 101, 201, 302 instead of 101, 202, 303, with no error.

**Cause.** A generation keeps one fallback projector for each event, here version 3's. An emitted event selected a fallback only in the records that the fallback's own release had written.

**Fix.** An emitted event also selects the fallback if the record's logic version is above the start version, or if a withdrawn release wrote it.

**Cost.** While such a version exists, a page reads the head of each stream with an event that only a fallback reads.

**Rejected, or still open.** Selecting the fallback for every record would let a withdrawn projector keep applying the records of all versions. The writer's release alone does not give the logic version, because a takeover replaces it.

**Test.** `ProjectionExactnessTest.secondRampProjectsTheEmittedEventsOfTheFirst`

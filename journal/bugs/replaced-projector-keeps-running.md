# A replaced projector kept running

Found by a model tester of clients.

**How it showed.** A fix stopped a projector from reading an emitted event. The total was 202 instead of 102, and 202 instead of 101 after a rebuild.

**Cause.** A generation without suppliers was taken for one of feature level 1, whose implicit fallbacks included the start version's release: the replaced one. A ramping release also stayed a fallback after a full deploy had replaced its projector.

**Fix.** Only versions above the start version supply implicit fallback projectors. A deploy drops a fallback for the events that the new current release stores itself, unless that fallback serves a newer logic version.

**Cost.** None at run time.

**Rejected, or still open.** A generation that release 0.2.0 planned keeps a listed fallback until the next deploy.

**Test.** `ProjectionExactnessTest.replacedProjectorStopsRunning`

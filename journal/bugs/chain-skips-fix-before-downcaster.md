# A chain skipped a fixed step that needed a downcaster

Found by a model tester of retirements, ramps and projection checkpoints.

**How it showed.** The current release had the fixed upcaster from 2 to 4, and a downcaster to 3. A signal of version 1 still took a supplier's faulty step from 2 to 3.

**Cause.** `EventConverter` rejected every downcaster after a preferred step (`supplier-runs-own-converter-chain.md`).

**Fix.** `LosslessDowncasts` accepts one that copies each field of its target, and drops only values that its release's upcasters restore.

**Cost.** On that path the downcaster runs twice; not measured.

**Still open.** A downcaster that renames, converts or adds a field. By reading, a round trip alone is no proof: it also succeeds if the preferred upcaster has dropped a field for which the downcaster invents a default. The case is `checkpoints/chain-skips-fix-before-converting-downcaster.py`.

**Test.** `UpcasterChainTest.preferredStepAddsADowncastThatDropsOnlyDefaults`

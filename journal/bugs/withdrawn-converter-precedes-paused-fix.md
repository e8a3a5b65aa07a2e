# A withdrawn converter precedes its paused fix

Found by a model tester of recent fixes. **Open.**

**How it showed.** A faulty upcaster was rolled back. Its fix's ramp was paused and then replaced, and signals got the faulty result again.

**Cause.** [A fix for replaced ramps](replaced-ramp-loses-converter-fix.md) keeps the rank of the withdrawn release, which still supplies another converter, but not that of the paused ramp. That fix stays, because its bug needs fewer steps.

**Attempt.** Keeping no rank beside a paused ramp was built and undone. A model tester showed that pausing and resuming a ramp then dropped the fix of the ramp that it had replaced.

**Test.** The case `firings/withdrawn-converter-precedes-paused-fix.py`. `SchemaCompatibilityTest.replacedRampKeepsSupplyingAConverterUnlessItIsPausedOrRolledBack` includes the pause that the attempt broke.

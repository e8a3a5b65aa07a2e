# The mapping check passed steps that then failed

Found by a model tester of imports.

**Symptom.** After a verified cutover, an entity above the state limit was parked in Pinlog and fenced in PostgreSQL. With an unfinalized takeover that changed `completeImport`, the first step reverted the takeover, and every stream stored the old decisions.

**Cause.** The check called the engine directly, once for each release. A real step also applies the state limit and the feature level, and compares the two releases.

**Fix.** Both use `StepEvaluator`. The check also refuses a state above the limit that `completeImport` does not enlarge, because such an entity could not grow after its cutover.

**Cost.** Under a shadow, the check executes the serving release's step twice. A takeover that changes the decisions of `completeImport` must be finalized before the cutover.

**Tests.** `ImportedStreamTest#mappingCheckAppliesTheStateLimit`, `#mappingCheckRefusesDecisionsThatDifferFromTheShadows`.

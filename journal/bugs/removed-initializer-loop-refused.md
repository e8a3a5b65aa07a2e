# The removal of a field with its loop was refused as a stale branch

Found by a model tester. The case of an instance's constant was found by reading.

**How it showed.** One deploy added a set and the loop that fills it, and a later one removed both. That needed `--bind`, and the message named the next field. Adding and removing `final long tax = 2` was refused too.

**Cause.** A field's member included every statement since the previous assignment, with the slots of its local variables. A constructor's name omitted the fields with a constant value, although it assigns them.

**Fix.** `InitializerMembers` divides an initializer into blocks by its jumps and local variables, and gives each block to the fields that it may write. [Bindings](../bindings.md#initializers) has the rule, and what remains a revert.

**Cost.** The analysis of an initializer's call reads up to 16 methods.

**Test.** `StaleEditModelTest`, and `StaleEditTest#refactoringNeedsNoFlag`.

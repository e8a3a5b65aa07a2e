# `DELETE` with `{"dryRun": true}` deleted

**Found by** a model tester of retention.

**How it showed.** The request got 200, and the workflow was gone.

**Cause.** The three `DELETE` routes never parsed their body.

**Fix.** `RouteTable` parses the body of every `GET` and `DELETE` as an object without fields. Each `POST` and `PUT` route was read, and already parses its own.

**Cost and limits.** A program that sent a body with `GET` or `DELETE` now gets 400.

**Test.** `RetentionTest#deletedWorkflowLeavesEveryConsumerAndCannotBeRevived`.

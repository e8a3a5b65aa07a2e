# The test kit discarded the outcome that parked a stream

Found by a model tester of interfaces.

**How it showed.** After the migration to a fix, `WorkflowTester` applied a finally refused signal, and ran a finished effect again. A cluster keeps both outcomes. An effect without a handler was dropped, even if a stub or a release followed.

**Cause.** Parking kept the attempt without its outcome, and only for a `PinlogException`. `failDelivery` bypassed the parking.

**Fix.** A refusal is stored before the sender's step, and each attempt reads it first. An effect's result is kept with its handler's fingerprint and its stub, and is reused while both are unchanged. Every failure of an attempt parks the stream, also in `failDelivery`. A new stub resumes the streams that its effect has parked.

**Cost.** A test that catches the error of a missing handler must supply one before it signals that stream, as on a cluster.

**Test.** `TesterParkingTest`.

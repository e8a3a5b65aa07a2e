# A promotion as root left a fence that no node could read

**Found by** a model tester of the code's assumptions.

**How it showed.** With a directory as the location, `sudo pinlog cluster promote` failed after 41 s, and a repetition as the service user got `AccessDeniedException`.

**Cause.** The files of a promotion are private to their creator.

**Fix.** Before the fence, the command creates a temporary file, and refuses unless that has the owner of the cuts. The error names the user.

**Cost and limits.** Changing the owner instead was rejected: a crash in between would leave the same unreadable fence.

**Test.** `StandbyLocationTest#refusesAUserWhoDoesNotOwnTheCuts`.

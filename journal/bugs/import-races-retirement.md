# An import could be pinned to a retired version

Found by a model, by reading.

## How it showed

If a version was retired between an import's choice of it and the import's registration, every imported stream would park.

## Cause

A retirement counts only registered imports.

## Fix

After the registration, and until a partition has declared the pin, the importer reads the deployment again. An unmarked version is safe, because a retirement marks it before its last count. A removed one is replaced, and a marked one gives `CONFLICT`.

## Cost

Two more reads when an importer starts.

## Test

`ChangeLogResumeTest#versionThatIsRetiredBeforeTheRegistrationIsReplaced`.

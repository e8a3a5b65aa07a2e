# Migrations name what they change

## Problem

A migration stores its result, and the steps after it cannot be undone. Release 0.3.0 therefore tried to refuse a migration that loses a field,
and to accept the others without a flag. It ran the migration again with altered fields and read its bytecode: 899 lines.
Each fix of a silent loss added a false refusal, and the reverse (`journal/bugs/migration-*`). Three rows of the known issues remained.

No such rule exists. `new State(old.cents() > 0)` may convert an amount to a flag on purpose or lose it by mistake, with the same code and data.

## Options

| Option | Result |
|---|---|
| More probes and more data-flow analysis | Rejected: it cannot reveal intent |
| An annotation on `@Migration` | Rejected: a wrong list needs another logic version, and it cannot depend on the stored data |
| The takeover's rule: name each removed or changed path | Chosen. Most correct migrations need a flag, which the dry run prints. None loses a field silently |

## Details that mattered

- With `--accept-change` alone, a rename would accept any value. `--move OLD=NEW` compares the two paths, through lists and maps.
- A move first exempted its old path, so `--move total=cents` hid that `total` became 0. A field that the new state still has is now compared there too, unless another move fills it.
- The innermost move decides. `--accept-change .` does not disable a move, but naming the moved path does, so the printed flags always suffice.
- A removed object that contains a moved field is reported by its other parts. Otherwise flattening `address.city` would need
  `--accept-change address`, which also accepts the loss of `address.zip`.
- Under a shadow, both states are always migrated, and the bytes compared. The earlier comparison of the two source states guessed from values,
  and missed swapped and added fields. The cost: a migration that reads only the takeover's layout waits for `finalize`.
- A worker of 0.3.0 ignores the new fields, so the client refuses migrations below feature level 4.

## Test

`MigrationDiffTest` compares 96 old with 192 new states under 8 sets of moves against a separate model: the printed flags suffice, and each is needed.

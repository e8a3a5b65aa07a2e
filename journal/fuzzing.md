# Fuzzing the decoders

## Design

One `FuzzTarget` per decoder serves both a seeded mutation test and Jazzer, so the tests need no
native agent. Seeds come from the real encoders or from text files, and each must be accepted:
otherwise a format change would leave a target that refuses everything and passes. That check
rejected our first seeds for the state machines four times.

A checksum stops almost every mutation. The targets for log records, snapshots and history files
therefore supply the bytes inside it. Those for segments, node files and peer frames mutate the
outer form.

## Findings

| Decoder | Defect | Found by |
|---|---|---|
| Change log envelope | An unpaired surrogate in a value was imported as `?`, without an error | Writing the property |
| pgoutput | A truncated message threw `BufferUnderflowException`; a length field sized an array unchecked | Seeded mutation |
| PostgreSQL rows | Malformed integers and UTF-8 were copied into the event's JSON | Writing the property |
| PostgreSQL rows | The first fix still copied leading zeros, which JSON forbids | Jazzer, after 32,302 executions |
| Log record | A bad body under a valid checksum threw unchecked exceptions | Seeded mutation |
| Snapshot | Duplicate task IDs threw `IllegalStateException` | Seeded mutation |
| Snapshot | An unknown status was accepted, and the next snapshot failed | Jazzer, after 20,446 executions |

A wrong guess: we thought that running the seeds first would load all classes before allocations
were counted. Jazzer instruments the classes of the error path later, which allocated about 200 MB,
even for an empty input. An input above the limit is now measured a second time.

## Runs

`scripts/fuzz --seconds 45`, on a shared 32-core machine at a load average of about 80 to 200. These are
short runs, and show only that no shallow defect remains.

| Target | Executions |
|---|---|
| `canonical_json` | 897,309 |
| `change_log_envelope` | 3,161,974 |
| `checkpoint` | 14,238,201 |
| `history_file` | 174,069 |
| `http_body` | 925,067 |
| `import_configuration` | 247,578 |
| `import_entry` | 102,650 |
| `log_record` | 10,556,912 |
| `log_segment` | 512,825 |
| `metadata_entry` | 1,727,685 |
| `node_file` | 9,398,543 |
| `partition_entry` | 298,064 |
| `peer_frame` | 1,437,085 |
| `pgoutput` | 1,941,010 |
| `raft_frame` | 11,171,869 |
| `release_archive` | 1,757,272 |
| `snapshot` | 2,281,085 |
| `spool_page` | 18,824 |
| `state_chunk` | 4,542,354 |
| `store_key` | 12,775,675 |

# A stalled JDBC session was not ended under `SET role` or after a rotation

Found by a model tester of projections.

## How it showed

After 99 s the session of a lost node still held the projection's row.

## Cause

Only sessions of the same login were terminated, and `SET role` gave up the privileges to see and terminate even those.

## Fix

The next owner terminates every stalled projection session that PostgreSQL allows it to, first as its current role and then as its login. Both cases recover in 20 to 21 s on a loaded machine, including a restart.

Still open: another login of the same group role has neither privilege, and waited for more than 100 s. With `pg_signal_backend` and `pg_read_all_stats` it recovers. TCP keepalives on the server's side might cover a power loss, but not a pause, and were not tried.

Two more designs were rejected without a trial. A `SECURITY DEFINER` function of each login could end that login's sessions, but its owner could then not be dropped at a rotation. `transaction_timeout` needs PostgreSQL 17, and would also end a slow page that makes progress.

## Cost

Two more statements after a lock timeout.

## Test

`JdbcProjectionTest.loginWithSetRoleTerminatesStalledSessionsOfBothRoles`

# One search counted a workflow twice or never

Found by a model tester of searches.

**How it showed.** With 20,000 workflows that always matched, counts ranged from 19,995 to 20,006, and a page without a cursor lacked up to 12 of 50.

**Cause.** A request joined reads of 8,192 entries, each with its own snapshot, in the order of a value that changes.

**Fix.** A page comes from one read of each partition. If that ends before the page is full, it is repeated from the start with 32,768 and then 262,144 entries. A count is one read of up to 262,144 entries, and beyond that starts again in the order of stream keys, which never move.

**Rejected.** A snapshot that outlives a query pins files, and is lost at a failover. An unbounded read can exceed the request's timeout. Always counting by stream key makes a narrow count read every row.

**Cost.** A sparse page examines up to 8.3 times the entries that it needs, and one read can occupy a scan thread 32 times as long. A page ends at 1 MiB of heads from one partition. A count above the limit reads the rows of every index.

**Test.** `SearchExactnessTest`, which moves an entry after every read.

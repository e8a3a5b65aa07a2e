package io.pinlog.audit.record;

import static io.pinlog.audit.record.AuditRecord.createList;

import io.pinlog.api.v1.Empty;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The calls to the secured cluster. The request of each operation is the name of its token. */
public final class AccessRecord {
  /** From the start of the first attempt to the end of the one that succeeded. */
  public record Revocation(long startNanos, long endNanos) {}

  public final List<Operation<String, Empty>> reads = createList();

  /** Each is the only call that writes its stream. */
  public final List<Operation<String, Empty>> appends = createList();

  public final Map<String, Revocation> revocationsByToken = new ConcurrentHashMap<>();

  /** Listed after all calls have ended. */
  public final Set<String> storedStreamIds = ConcurrentHashMap.newKeySet();
}

package io.pinlog.audit.checks;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.EnumMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Promise;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The evidence and the violations of each check. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_CHECK = 3;

  /** {@code subject} is a stream ID or the action of a probe. */
  public record Violation(String subject, String description) {}

  private final Multiset<Check> evidenceCounts = EnumMultiset.create(Check.class);
  private final Multiset<Check> violationCounts = EnumMultiset.create(Check.class);
  private final ListMultimap<Check, Violation> examples = ArrayListMultimap.create();

  private Findings() {}

  /** Runs every checker. */
  public static Findings checkRecord(AuditRecord record) {
    Findings findings = new Findings();
    AccountModel model = new AccountModel(record);
    HistoryChecker.checkRecord(record, model, findings);
    SignalChecker.checkRecord(record, model, findings);
    FencingChecker.checkRecord(record, findings);
    ReadChecker.checkRecord(record, model, findings);
    LinearizabilityChecker.checkRecord(record, model, findings);
    TaskChecker.checkRecord(record, findings);
    FeedChecker.checkRecord(record, model, findings);
    ImportChecker.checkRecord(record, findings);
    LeaseChecker.checkRecord(record.orders, findings);
    ScheduleChecker.checkRecord(record.orders, findings);
    ConsumerGroupChecker.checkRecord(record.orders, findings);
    MigrationTimerChecker.checkRecord(record.orders, findings);
    AccessChecker.checkRecord(record.access, findings);
    NodeSubscriberChecker.checkRecord(record, findings);
    OutcomeChecker.checkRecord(record, findings);
    return findings;
  }

  public int getEvidenceCount(Check check) {
    return evidenceCounts.count(check);
  }

  public int getViolationCount(Check check) {
    return violationCounts.count(check);
  }

  public List<Violation> getExamples(Check check) {
    return examples.get(check);
  }

  public Verdict getVerdict(Promise promise) {
    List<Check> checks =
        Arrays.stream(Check.values()).filter(check -> check.getPromise() == promise).toList();
    if (checks.stream().anyMatch(violationCounts::contains)) {
      return Verdict.VIOLATED;
    }
    return evidenceCounts.containsAll(checks) ? Verdict.HOLDS : Verdict.NO_EVIDENCE;
  }

  /** Counts one piece of evidence, and a violation unless {@code condition} is true. */
  void expectTrue(Check check, String subject, boolean condition, Supplier<Object> description) {
    evidenceCounts.add(check);
    if (!condition && violationCounts.add(check, 1) < MAX_EXAMPLES_PER_CHECK) {
      examples.put(check, new Violation(subject, description.get().toString()));
    }
  }

  void expectEqual(Check check, String subject, Object context, Object expected, Object found) {
    expectTrue(
        check,
        subject,
        expected.equals(found),
        () -> "expected %s, found %s, in %s".formatted(expected, found, context));
  }
}

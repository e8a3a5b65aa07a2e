package io.pinlog.benchmarks.throughput;

import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * The application of {@link MixWorkload}. A workflow's key ends with its number of items, and
 * contains {@code -short-} if the workflow closes at its fourth signal.
 */
final class MixRelease {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.time.Duration;
      import java.util.*;

      sealed interface OrderEvent {}
      record Update(long amount, String item, String note) implements OrderEvent {}
      record TaskFinished(long taskNumber) implements OrderEvent {}
      record Charge(long taskNumber) {}
      record Change(long amount, long taskCount) {}
      record Order(List<String> items, long signalCount, long taskCount, long total) {}

      @Workflow(type = "STREAM_TYPE", version = LOGIC_VERSION, startsOn = Update.class)
      class OrderLogic implements Logic<Order, OrderEvent> {
        public Order createInitialState() { return new Order(List.of(), 0, 0, 0); }

        public Order applyEvent(Order order, OrderEvent event, Context context) {
          if (!(event instanceof Update update)) {
            context.emitEvent(new Change(0, -1));
            return new Order(order.items(), order.signalCount(), order.taskCount() - 1, order.total());
          }
          String key = context.getKey();
          long number = order.signalCount();
          List<String> items = new ArrayList<>(order.items());
          if (number == 0) {
            int itemCount = Integer.parseInt(key.substring(key.lastIndexOf('-') + 1));
            for (int index = 0; index < itemCount; index++) {
              items.add((1000 + index) + update.item().substring(4));
            }
          }
          items.set((int) (number % items.size()), update.item());
          boolean shortLived = key.contains("-short-");
          long taskCount = 1;
          if (!shortLived && update.amount() % 20 == 0) {
            context.startTimer("timer-" + number, Duration.ofSeconds(1), new TaskFinished(number));
          } else if (!shortLived && update.amount() % 20 == 1) {
            context.scheduleEffect("charge", new Charge(number));
          } else {
            taskCount = 0;
          }
          context.emitEvent(new Change(update.amount(), taskCount));
          Order next = new Order(List.copyOf(items), number + 1, order.taskCount() + taskCount,
              order.total() + update.amount());
          return shortLived && number == 3 ? context.completeWorkflow(next) : next;
        }
      }

      @Effect(type = "STREAM_TYPE", name = "charge")
      class ChargeHandler implements EffectHandler<Charge, TaskFinished> {
        public TaskFinished runEffect(Charge charge, EffectContext context) {
          return new TaskFinished(charge.taskNumber());
        }
        public TaskFinished createFailureEvent(Charge charge, String message) { return null; }
      }

      record Totals(long amount, long taskCount) {}

      @Projection(type = "STREAM_TYPE", name = "STREAM_TYPE")
      class OrderTotals implements Projector<Change, Totals> {
        public void applyEvent(Change change, RecordInfo record, Rows<Totals> rows) {
          rows.mergeRow("all", new Totals(change.amount(), change.taskCount()));
        }
        public Totals mergeRows(Totals left, Totals right) {
          return new Totals(left.amount() + right.amount(), left.taskCount() + right.taskCount());
        }
      }
      """;

  private MixRelease() {}

  /** {@code streamType} is also the name of the projection. */
  static Path buildRelease(
      String streamType, int version, Map<String, byte[]> otherEntries, Path outputDirectory) {
    Map<String, byte[]> entries =
        ReleaseCompiler.compileClasses(
            SOURCE.replace("STREAM_TYPE", streamType).replace("LOGIC_VERSION", "" + version));
    entries.putAll(otherEntries);
    try {
      return Files.write(
          outputDirectory.resolve("mix-" + version + ".jar"), ReleaseCompiler.createJar(entries));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package io.pinlog.cli.warmup;

import io.pinlog.sdk.Context;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Projector;
import io.pinlog.sdk.RecordInfo;
import io.pinlog.sdk.Rows;
import io.pinlog.sdk.Workflow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A workflow with collections, timers, effects and a projection, whose code paths the JVM cache
 * must have. This class and its members are a whole release.
 */
@Workflow(type = "training", version = 1, startsOn = TrainingLogic.Update.class)
public final class TrainingLogic implements Logic<TrainingLogic.Order, TrainingLogic.Event> {
  private static final int ITEM_COUNT = 40;
  private static final int TASK_INTERVAL = 8;

  /** The inputs. */
  public sealed interface Event {}

  /** The only signal. */
  public record Update(int number, String item) implements Event {}

  /** The event of a timer, and the request and the result of an effect. */
  public record Finished(int number) implements Event {}

  /** The emitted event, and the row. */
  public record Total(long count) {}

  /** The state. */
  public record Order(List<String> items, Map<Integer, Total> totals) {}

  @Override
  public Order createInitialState() {
    return new Order(List.of(), Map.of());
  }

  @Override
  public Order applyEvent(Order order, Event event, Context context) {
    context.emitEvent(new Total(1));
    if (!(event instanceof Update update)) {
      return order;
    }
    int number = update.number();
    if (number % TASK_INTERVAL == 0) {
      context.startTimer("timer-" + number, Duration.ofMillis(200), new Finished(number));
    } else if (number % TASK_INTERVAL == 1) {
      context.scheduleEffect("training", new Finished(number));
    }
    List<String> items = number % 2 == 0 ? order.items() : new ArrayList<>(order.items());
    while (items.size() < ITEM_COUNT) {
      order.totals().put(items.size(), new Total(0));
      items.add(update.item());
    }
    items.set(number % ITEM_COUNT, update.item());
    order.totals().put(number % ITEM_COUNT, new Total(number));
    return new Order(items, order.totals());
  }

  /** Returns its request. */
  @Effect(type = "training", name = "training")
  public static final class Handler implements EffectHandler<Finished, Finished> {
    @Override
    public Finished runEffect(Finished request, EffectContext context) {
      return request;
    }

    @Override
    public Finished createFailureEvent(Finished request, String message) {
      return request;
    }
  }

  /** Counts the steps. */
  @Projection(type = "training", name = "training", ignoresStateChanges = true)
  public static final class Totals implements Projector<Total, Total> {
    @Override
    public void applyEvent(Total total, RecordInfo record, Rows<Total> rows) {
      rows.mergeRow("all", total);
    }

    @Override
    public Total mergeRows(Total left, Total right) {
      return new Total(left.count() + right.count());
    }
  }
}

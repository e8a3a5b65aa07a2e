import io.pinlog.sdk.*;
import java.net.*;
import java.time.*;
import java.util.*;

sealed interface Event {}

/** The decisions of a step depend only on its command, so each ID must take effect at most once. */
record Command(String id, String action, String argument, long delayMs) implements Event {}

record Mistake(Command command) implements Event {}

record Transfer(String id) implements Event {}

@Internal
record Fired(String name, Command command) implements Event {}

@Internal
record Paid(String id, String outcome) implements Event {}

@Internal
record Refused(String id, String reason) implements Event {}

record Payment(String id, String mode) {}

record Applied(long stepCount) {}

record Wallet(long stepCount, boolean blocked, Set<String> payments, Map<String, String> timers) {}

@Workflow(type = "wallet", version = 1, startsOn = Command.class)
class WalletLogic implements Logic<Wallet, Event>, RefusalHandler<Event> {
  public Wallet createInitialState() {
    return new Wallet(0, false, new TreeSet<>(), new TreeMap<>());
  }

  public Wallet applyEvent(Wallet wallet, Event event, Context context) {
    Set<String> payments = new TreeSet<>(wallet.payments());
    Map<String, String> timers = new TreeMap<>(wallet.timers());
    boolean blocked = wallet.blocked();
    Command command = new Command("", "none", "", 0);
    switch (event) {
      case Command received -> command = received;
      case Mistake mistake -> command = mistake.command();
      case Fired fired -> {
        timers.remove(fired.name());
        command = fired.command();
      }
      case Transfer _ -> {
        if (blocked) {
          throw new IllegalStateException("Expected an unblocked wallet");
        }
      }
      case Paid paid -> {
        if (paid.outcome().equals("throw")) {
          throw new IllegalStateException("Planned failure of a result");
        }
        payments.remove(paid.id());
      }
      case Refused _ -> {}
    }
    String id = command.id();
    String action = command.delayMs() > 0 ? "delay" : command.action();
    switch (action) {
      case "delay" -> {
        String name = "t" + (id.hashCode() & 3);
        timers.put(name, id);
        Command delayed = new Command(id, command.action(), command.argument(), 0);
        context.startTimer(name, Duration.ofMillis(command.delayMs()), new Fired(name, delayed));
      }
      case "pay" -> {
        payments.add(id);
        context.scheduleEffect("pay", new Payment(id, command.argument()));
      }
      case "transfer" -> context.sendSignal(command.argument(), new Transfer(id));
      case "block", "unblock" -> blocked = action.equals("block");
      case "throw" -> throw new IllegalStateException("Planned failure of a step");
      case "guard" -> {
        if (wallet.stepCount() % 2 == 0) {
          throw context.rejectSignal("EVEN_STEP_COUNT");
        }
      }
      default -> {}
    }
    Wallet next = new Wallet(wallet.stepCount() + 1, blocked, payments, timers);
    context.emitEvent(new Applied(next.stepCount()));
    return action.equals("close") ? context.completeWorkflow(next) : next;
  }

  public Event createRefusalEvent(SignalRefusal refusal) {
    return new Refused(refusal.findSignal(Transfer.class).orElseThrow().id(), refusal.getReason());
  }
}

@Effect(type = "wallet", name = "pay", maxAttempts = 3, initialBackoffMs = 800, maxBackoffMs = 1600)
class PaymentHandler implements EffectHandler<Payment, Paid> {
  public Paid runEffect(Payment payment, EffectContext context) throws Exception {
    int port = Integer.parseInt(context.getSecret("SINK_PORT"));
    try (Socket socket = new Socket("127.0.0.1", port)) {
      String line = context.getStreamId() + " " + payment.id() + " " + context.getIdempotencyKey();
      socket.getOutputStream().write((line + " " + context.getAttempt() + "\n").getBytes());
      if (socket.getInputStream().read() < 0) {
        throw new java.io.IOException("Expected an acknowledgement from the sink, got EOF");
      }
    }
    if (payment.mode().equals("slow")) {
      Thread.sleep(700);
    } else if (payment.mode().equals("fail")) {
      throw new java.io.IOException("Planned failure of an effect");
    }
    return new Paid(payment.id(), payment.mode());
  }

  public Paid createFailureEvent(Payment payment, String message) {
    return new Paid(payment.id(), message.contains("operator") ? "cancelled" : "failed");
  }
}

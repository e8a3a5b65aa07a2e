package io.pinlog.audit.clients;

import io.pinlog.api.v1.Payload;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The payloads of the audit workflow's signals. */
final class Signals {
  private Signals() {}

  static Payload createDeposit(long cents) {
    return RecordingClient.createPayload("Deposit", 2, "{\"cents\":" + cents + "}");
  }

  static Payload createReminder(long cents, String timer, long delayMs) {
    return createEvent("Remind", cents, ",\"timer\":\"" + timer + "\",\"delayMs\":" + delayMs);
  }

  static Payload createEvent(String type, long cents, String furtherFields) {
    return RecordingClient.createPayload(type, 1, "{\"cents\":" + cents + furtherFields + "}");
  }

  /** Withdrawals exceed the other amounts on average, so many of them are rejected. */
  static Payload drawSignal(RandomGenerator random, String receiver) {
    long cents = random.nextInt(1, 1_000);
    String timer = "timer-" + random.nextInt(8);
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3 -> createEvent("Withdraw", cents * 8, "");
      case 4, 5 -> createReminder(cents, timer, random.nextInt(2_000));
      case 6 -> createEvent("CancelReminder", cents, ",\"timer\":\"" + timer + "\"");
      case 7, 8 -> createEvent("Pay", cents, "");
      case 9, 10 -> createEvent("Transfer", cents, ",\"receiver\":\"" + receiver + "\"");
      case 11 -> createEvent("Throw", cents, "");
      case 12, 13 ->
          RecordingClient.createPayload(
              "Deposit",
              1,
              random
                  .ints(random.nextInt(1, 4), 1, 300)
                  .mapToObj(Integer::toString)
                  .collect(Collectors.joining(",", "{\"amounts\":[", "]}")));
      default -> createDeposit(cents);
    };
  }
}

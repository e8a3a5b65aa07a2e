package io.pinlog.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Variants of the account workflow, each compiled once. */
final class AccountReleases {
  private static final Map<ByteString, byte[]> JARS = new ConcurrentHashMap<>();
  static final String SOURCE = readSource("Account");

  static final ByteString ORIGINAL = compileRelease(SOURCE);

  /** Decides like the original, but has another effect handler and accepts {@code Fail}. */
  static final ByteString FIXED =
      compileRelease(
          SOURCE
              .replace("handler-v1", "handler-v2")
              .replace("new State(causeFailure(fail.mode()))", "new State(state.balance() + 7)"));

  /** Decides differently on a deposit of 13, and accepts every withdrawal. */
  static final ByteString DIVERGENT =
      compileRelease(
          SOURCE
              .replace(
                  "new Deposit(deposit.amount())",
                  "new Deposit(deposit.amount() == 13 ? 0 : deposit.amount())")
              .replace("withdraw.amount() > state.balance()", "false"));

  /** Logic version 2, whose migration multiplies the balance by 100. */
  static final ByteString SECOND_VERSION =
      compileRelease(
          SOURCE
              .replace("version = 1", "version = 2")
              .replace("handler-v1", "handler-v3")
              .replace(
                  "// MIGRATION",
                  "@Migration(from = 1) static State migrateState(JsonValue old) {"
                      + " return new State(100 * old.getField(\"balance\").asLong()); }"));

  /** Its state has a ratio that is NaN while the balance is 0. */
  static final ByteString WITH_RATIO =
      compileRelease(
          SOURCE.replace(
              "State(long balance) {}",
              "State(long balance, double ratio) {"
                  + " State(long balance) { this(balance, 0.0 / balance); } }"));

  /** Its state has a text with one character for each unit of the balance. */
  static final ByteString WITH_PADDING =
      compileRelease(
          SOURCE.replace(
              "State(long balance) {}",
              "State(long balance, String padding) {"
                  + " State(long balance) { this(balance, \"x\".repeat((int) balance)); } }"));

  /** Its deposits compute one round for each unit of their amount. */
  static final ByteString EXPENSIVE =
      compileRelease(
          SOURCE.replace(
              "context.emitEvent(new Deposit(deposit.amount()));",
              "long value = 1; for (long round = 0; round < deposit.amount(); round++) value = value * 31 % 1000003;"
                  + " context.emitEvent(new Deposit(value));"));

  /** Its static initializer waits for the monitor of the string {@code block:initializer}. */
  static final ByteString BLOCKING_INITIALIZER =
      compileRelease(
          SOURCE.replace("// MIGRATION", "static { causeFailure(\"block:initializer\"); }"));

  /** Its transfers send a signal that waits for the monitor of the string {@code block:step}. */
  static final ByteString BLOCKING_TRANSFER =
      compileRelease(SOURCE.replace("new Deposit(amount)", "new Fail(\"block:step\")"));

  /** Logic version 2, whose transfers send signals on which the original throws. */
  static final ByteString FAILING_TRANSFER =
      compileRelease(
          SOURCE
              .replace("version = 1", "version = 2")
              .replace("new Deposit(amount)", "new Fail(\"throw\")"));

  /**
   * Logic version 2, whose transfers send withdrawals. A refusal deposits 1,000 times the amount.
   */
  static final ByteString REFUSAL_HANDLER =
      compileRelease(
          SOURCE
              .replace("version = 1", "version = 2")
              .replace("new Deposit(amount)", "new Withdraw(amount)")
              .replace(
                  "ImportLogic<State, Event>",
                  "ImportLogic<State, Event>, io.pinlog.sdk.RefusalHandler<Event>")
              .replace(
                  "// MIGRATION",
                  "public Event createRefusalEvent(io.pinlog.sdk.SignalRefusal refusal) {"
                      + " return refusal.getCode().equals(\"NOT_FOUND\") ? null"
                      + " : new Deposit(1000 * refusal.findSignal(Withdraw.class).get().amount()); }"));

  /** Its transfers start timers with one due time, whose names are in the reverse order. */
  static final ByteString SIMULTANEOUS_TIMERS =
      compileRelease(
          SOURCE.replace(
              "context.sendSignal(transfer.target(),",
              "context.startTimer(\"t\" + (9999 - amount), Duration.ofSeconds(1),"));

  /** Its handlers exit in mode {@code exit}, and loop in mode {@code spin}. */
  static final ByteString FAULTY_HANDLER =
      compileRelease(
          SOURCE.replace(
              "if (call.mode().equals(\"refuse\"))",
              "if (call.mode().equals(\"exit\")) System.exit(3);"
                  + " while (call.mode().equals(\"spin\")) {} if (false)"));

  private AccountReleases() {}

  static byte[] getJar(ByteString release) {
    return JARS.get(release);
  }

  static ByteString compileRelease(String source) {
    byte[] jar = ReleaseCompiler.compileRelease(source);
    ByteString release = Hashes.computeSha256(jar);
    JARS.put(release, jar);
    return release;
  }

  static String readSource(String name) {
    try (InputStream input =
        AccountReleases.class.getResourceAsStream("/releases/" + name + ".java.txt")) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

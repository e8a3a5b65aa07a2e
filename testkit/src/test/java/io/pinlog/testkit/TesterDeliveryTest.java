package io.pinlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.sdk.Context;
import io.pinlog.sdk.Internal;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.RefusalHandler;
import io.pinlog.sdk.SignalRefusal;
import io.pinlog.sdk.Workflow;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The test kit treats signals between workflows as a cluster does. */
class TesterDeliveryTest {
  sealed interface Event {}

  record Configure(boolean failing) implements Event {}

  record Send(String receiverId, long amount) implements Event {}

  record Credit(long amount) implements Event {}

  @Internal
  record Refund(long amount, String reason) implements Event {}

  record Wallet(boolean failing, long balance) {}

  @Workflow(type = "wallet", version = 1, startsOn = Configure.class)
  static final class WalletLogic implements Logic<Wallet, Event>, RefusalHandler<Event> {
    @Override
    public Wallet createInitialState() {
      return new Wallet(false, 0);
    }

    @Override
    public Wallet applyEvent(Wallet wallet, Event event, Context context) {
      context.emitEvent(event);
      if (event instanceof Configure configure) {
        return new Wallet(configure.failing(), wallet.balance());
      } else if (event instanceof Send send) {
        context.sendSignal(send.receiverId(), new Credit(send.amount()));
        return new Wallet(false, wallet.balance() - send.amount());
      } else if (event instanceof Refund refund) {
        return new Wallet(false, wallet.balance() + refund.amount());
      }
      long amount = ((Credit) event).amount();
      if (wallet.failing() && amount == 1) {
        throw new IllegalStateException("Requested failure");
      } else if (amount > 100) {
        throw context.rejectSignal("TOO_LARGE");
      }
      return new Wallet(wallet.failing(), wallet.balance() + amount);
    }

    @Override
    public Event createRefusalEvent(SignalRefusal refusal) {
      return new Refund(
          refusal.findSignal(Credit.class).orElseThrow().amount(), refusal.getReason());
    }
  }

  @Test
  void failingReceiverDelaysSignalsAndOnlyFinalRefusalsAreRefunded() {
    try (WorkflowTester tester = WorkflowTester.fromClasses(WalletLogic.class)) {
      tester.sendSignal("wallet/a", new Configure(false));
      tester.sendSignal("wallet/b", new Configure(true));
      List.of(1, 500, 2)
          .forEach(amount -> tester.sendSignal("wallet/a", new Send("wallet/b", amount)));
      tester.sendSignal("wallet/a", new Send("unknown/c", 7));
      tester.runDueTasks();
      assertThat(tester.listPendingDeliveries()).hasSize(4);

      tester.sendSignal("wallet/b", new Configure(false));
      tester.runDueTasks();
      tester.failDelivery(tester.listPendingDeliveries().get(0).getId(), "");

      assertThat(tester.listPendingDeliveries()).isEmpty();
      assertThat(tester.getEmittedEvents("wallet/b", Credit.class))
          .containsExactly(new Credit(1), new Credit(2));
      assertThat(tester.getEmittedEvents("wallet/a", Refund.class))
          .containsExactly(new Refund(500, "TOO_LARGE"), new Refund(7, "FAILED_BY_OPERATOR"));
      assertThat(tester.getState("wallet/a", Wallet.class).balance()).isEqualTo(-3);
    }
  }
}

package io.pinlog.systemtests.knownissues;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Release;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.testkit.ReleaseCompiler;
import org.junit.jupiter.api.Test;

/** Engine version 1 can send a set whose elements are equal, and differ in their JSON texts. */
class EqualElementsIssueTest {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.*;
      record Leg(int cents, int id) {
        public final boolean equals(Object other) { return other instanceof Leg leg && leg.id == id; }
        public final int hashCode() { return id; }
      }
      record Planned(Set<Leg> legs) {}
      record Route(Set<Leg> legs) {}
      @Workflow(type = "route", version = 1, startsOn = Planned.class)
      class RouteLogic implements Logic<Route, Planned> {
        public Route applyEvent(Route route, Planned planned, Context context) { return new Route(planned.legs()); }
      }
      """;

  @Test
  @KnownIssue(symptom = "expected distinct elements in a set")
  void secondEngineVersionStoresASetOfTheFirst() {
    WorkflowInstance receiver =
        Release.load(ReleaseCompiler.compileRelease(SOURCE))
            .getWorkflow("route", 1)
            .getVariant(2)
            .createInstance("route/1");
    String json = "{'legs':[{'cents':1,'id':1},{'cents':2,'id':1}]}".replace('\'', '"');
    Payload payload =
        Payload.newBuilder()
            .setType("Planned")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json))
            .build();
    StreamRecord.Builder delivery = Inputs.createSignal("request", payload, 0).toBuilder();
    delivery.getDeliveryIdBuilder();

    receiver.executeInput(delivery.build()).requireAccepted();
  }
}

package io.pinlog.engine.check;

import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.OutputManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Checks the signals that an application sends or receives against their receivers. */
final class SignalCheck {
  private record Receiver(DeployedLogic version, ConverterGraph converters) {}

  private final Deployment deployment;
  private final SchemaCheck.Environment environment;
  private final List<DeployedLogic> versions;
  private final Predicate<DeployedLogic> isLive;
  private final Findings findings;

  /** Only of this application. */
  private final Map<String, Set<String>> typesByInputName = new HashMap<>();

  private final Map<String, List<Receiver>> receiversByType = new HashMap<>();

  SignalCheck(
      Deployment deployment,
      SchemaCheck.Environment environment,
      List<DeployedLogic> versions,
      Predicate<DeployedLogic> isLive,
      Findings findings) {
    this.deployment = deployment;
    this.environment = environment;
    this.versions = versions.stream().filter(DeployedLogic::isServed).toList();
    this.isLive = isLive;
    this.findings = findings;
    addReceivers(deployment, this.versions);
    for (DeployedLogic version : this.versions) {
      for (SchemaKey input : version.inputs()) {
        typesByInputName
            .computeIfAbsent(input.name(), name -> new HashSet<>())
            .add(version.getStreamType());
      }
    }
  }

  void checkSignals() {
    Map<OutputManifest, List<DeployedLogic>> sendersBySignal = new LinkedHashMap<>();
    for (DeployedLogic version : versions) {
      for (OutputManifest signal : version.listOutputs(DecisionKind.SEND_SIGNAL)) {
        sendersBySignal.computeIfAbsent(signal, key -> new ArrayList<>()).add(version);
      }
    }
    sendersBySignal.forEach(this::checkOwnSignal);
    for (LogicManifest sender : environment.listForeignLogic()) {
      for (OutputManifest signal : sender.getOutputsList()) {
        if (signal.getKind() == DecisionKind.SEND_SIGNAL
            && (!signal.getTarget().isEmpty()
                || !sender.getEventsList().contains(signal.getSchema()))) {
          List<Receiver> receivers =
              listOwnTypes(signal).stream()
                  .flatMap(type -> listFailingReceivers(signal, type))
                  .toList();
          reportSignal(sender, signal, receivers, /* isReceiverKnown= */ false);
        }
      }
    }
  }

  private void checkOwnSignal(OutputManifest signal, List<DeployedLogic> senders) {
    Set<String> types = listOwnTypes(signal);
    if (types.isEmpty()) {
      types = signal.getTarget().isEmpty() ? listForeignTypes(signal) : Set.of(signal.getTarget());
    }
    List<Receiver> receivers =
        types.stream().sorted().flatMap(type -> listFailingReceivers(signal, type)).toList();
    boolean hasUnknownType =
        !signal.getTarget().isEmpty() && listReceivers(signal.getTarget()).isEmpty();
    if (receivers.isEmpty() && !hasUnknownType) {
      return;
    }
    LogicManifest sender =
        senders.stream().filter(isLive).map(DeployedLogic::logic).findFirst().orElse(null);
    if (sender != null && hasUnknownType) {
      findings.addFinding(
          false,
          describeSignal(sender, signal, signal.getTarget()),
          ": no application has that stream type, so its delivery would stay pending.");
    } else if (sender != null) {
      reportSignal(sender, signal, receivers, isReceiverKnown(signal));
    }
  }

  /** Returns the stream types of this application that {@code signal} may be meant for. */
  private Set<String> listOwnTypes(OutputManifest signal) {
    if (signal.getTarget().isEmpty()) {
      return typesByInputName.getOrDefault(signal.getSchema().getType(), Set.of());
    }
    return hasStreamType(deployment, signal.getTarget()) ? Set.of(signal.getTarget()) : Set.of();
  }

  private Set<String> listForeignTypes(OutputManifest signal) {
    Set<String> types = new HashSet<>();
    for (LogicManifest logic : environment.listForeignLogic()) {
      if (logic.getEventsList().stream()
          .anyMatch(event -> event.getType().equals(signal.getSchema().getType()))) {
        types.add(logic.getStreamType());
      }
    }
    return types;
  }

  /** Reads the manifests of another application only once a signal leads to it. */
  private List<Receiver> listReceivers(String streamType) {
    if (!receiversByType.containsKey(streamType)) {
      environment.listForeignDeployments().stream()
          .filter(foreign -> hasStreamType(foreign, streamType))
          .forEach(
              foreign ->
                  addReceivers(
                      foreign,
                      DeployedLogic.listVersions(foreign, environment::getManifest).stream()
                          .filter(DeployedLogic::isServed)
                          .toList()));
    }
    return receiversByType.computeIfAbsent(streamType, type -> List.of());
  }

  private void addReceivers(Deployment owner, List<DeployedLogic> servedVersions) {
    Map<String, List<Receiver>> receivers = new HashMap<>();
    for (DeployedLogic version : servedVersions) {
      String type = version.getStreamType();
      receivers
          .computeIfAbsent(type, key -> new ArrayList<>())
          .add(new Receiver(version, new ConverterGraph(owner, type, environment::getManifest)));
    }
    receiversByType.putAll(receivers);
  }

  private static boolean hasStreamType(Deployment owner, String streamType) {
    return owner.getStreamTypesList().stream()
        .anyMatch(type -> type.getStreamType().equals(streamType));
  }

  private Stream<Receiver> listFailingReceivers(OutputManifest signal, String streamType) {
    SchemaKey schema = new SchemaKey(signal.getSchema());
    return listReceivers(streamType).stream()
        .filter(
            receiver ->
                !receiver.converters().canAdmitEvent(schema, List.of(receiver.version().logic()))
                    || isInternal(receiver.version(), schema)
                    || findOtherShape(receiver.version(), signal.getSchema()).isPresent());
  }

  /** Returns whether the signal is sure to be sent, and only one stream type can be meant. */
  private boolean isReceiverKnown(OutputManifest signal) {
    Stream<String> receiverTypes =
        Stream.concat(
            listOwnTypes(signal).stream(),
            environment.listForeignLogic().stream()
                .filter(logic -> logic.getEventsList().contains(signal.getSchema()))
                .map(LogicManifest::getStreamType));
    return !signal.getUncertain()
        && (!signal.getTarget().isEmpty() || receiverTypes.distinct().count() == 1);
  }

  private void reportSignal(
      LogicManifest sender,
      OutputManifest signal,
      List<Receiver> receivers,
      boolean isReceiverKnown) {
    SchemaKey schema = new SchemaKey(signal.getSchema());
    String shape = signal.getSchema().getShape();
    boolean hasConstantReceiver = isReceiverKnown && !signal.getTarget().isEmpty();
    for (DeployedLogic receiver :
        receivers.stream().map(Receiver::version).filter(isLive).toList()) {
      String cause = describeSignal(sender, signal, receiver.getStreamType());
      Optional<String> expectedShape = findOtherShape(receiver, signal.getSchema());
      if (isInternal(receiver, schema)) {
        findings.addFinding(
            hasConstantReceiver,
            cause,
            " is @Internal in %s, which accepts it from no sender.".formatted(receiver));
      } else if (expectedShape.isPresent()) {
        boolean refusesAll = Shapes.compareShapes(shape, expectedShape.get()) == Shapes.Refusal.ALL;
        findings.addFinding(
            hasConstantReceiver && refusesAll,
            cause,
            " has the wrong shape%s: expected %s, found %s."
                .formatted(refusesAll ? "" : " for some values", expectedShape.get(), shape));
      } else {
        boolean needsUpcaster =
            receiver.inputs().stream()
                .anyMatch(
                    input ->
                        input.name().equals(schema.name()) && input.version() > schema.version());
        // A sender can avoid the streams that are older than itself, but not those that start
        // later. Another application may deploy its converter after the sender.
        findings.addFinding(
            isReceiverKnown
                && needsUpcaster
                && receiver.getsNewStreams()
                && hasStreamType(deployment, receiver.getStreamType()),
            cause,
            ": version %d sends it, and %s cannot read it, so its delivery would stay pending. Add %s."
                .formatted(
                    sender.getLogicVersion(),
                    receiver,
                    needsUpcaster ? "an upcaster" : "a downcaster"));
      }
    }
  }

  private static String describeSignal(
      LogicManifest sender, OutputManifest signal, String receiverType) {
    return "Signal %s from %s to %s"
        .formatted(new SchemaKey(signal.getSchema()), sender.getStreamType(), receiverType);
  }

  private static boolean isInternal(DeployedLogic receiver, SchemaKey schema) {
    return SchemaKey.collectKeys(receiver.logic().getInternalEventsList()).contains(schema);
  }

  /**
   * Returns the receiver's shape of the signal, if it cannot decode every value of the sender's.
   */
  private static Optional<String> findOtherShape(DeployedLogic receiver, EventSchema signal) {
    return receiver.logic().getEventsList().stream()
        .filter(event -> new SchemaKey(event).equals(new SchemaKey(signal)))
        .map(EventSchema::getShape)
        .filter(shape -> Shapes.compareShapes(signal.getShape(), shape) != Shapes.Refusal.NONE)
        .findFirst();
  }
}

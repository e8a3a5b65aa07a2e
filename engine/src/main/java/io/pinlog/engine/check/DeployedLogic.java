package io.pinlog.engine.check;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.OutputManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** A logic version of one generation, with the manifest of its release. */
public record DeployedLogic(
    StreamTypeDeployment type,
    VersionAssignment assignment,
    LogicManifest logic,
    Set<SchemaKey> inputs) {
  /** Returns the served and the suspended versions of every stream type. */
  public static List<DeployedLogic> listVersions(
      Deployment deployment, Function<ByteString, ReleaseManifest> manifests) {
    List<DeployedLogic> versions = new ArrayList<>();
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      for (VersionAssignment assignment : Deployments.listAssignments(type)) {
        LogicManifest logic =
            SchemaCheck.getLogic(
                manifests.apply(assignment.getRelease()),
                type.getStreamType(),
                assignment.getLogicVersion());
        versions.add(
            new DeployedLogic(
                type, assignment, logic, SchemaKey.collectKeys(logic.getEventsList())));
      }
    }
    return versions;
  }

  /** Returns the schemas that projections can find in the records of {@code logic}. */
  public static Set<SchemaKey> listStoredSchemas(LogicManifest logic) {
    Set<SchemaKey> schemas = SchemaKey.collectKeys(logic.getEventsList());
    for (OutputManifest output : logic.getOutputsList()) {
      if (output.getKind() == DecisionKind.EMIT_EVENT) {
        schemas.add(new SchemaKey(output.getSchema()));
      }
    }
    return schemas;
  }

  public String getStreamType() {
    return type.getStreamType();
  }

  public boolean isServed() {
    return Deployments.findAssignment(type, logic.getLogicVersion()) != null;
  }

  public boolean isRamping() {
    return type.getRampVersion() == logic.getLogicVersion();
  }

  /** Returns whether the version is ramping or withdrawn. */
  public boolean isAboveStartVersion() {
    return logic.getLogicVersion() > type.getStartVersion();
  }

  public boolean getsNewStreams() {
    return isRamping() || type.getStartVersion() == logic.getLogicVersion();
  }

  List<OutputManifest> listOutputs(DecisionKind kind) {
    return logic.getOutputsList().stream().filter(output -> output.getKind() == kind).toList();
  }

  @Override
  public String toString() {
    return getStreamType() + " version " + logic.getLogicVersion();
  }
}

package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionChange;
import io.pinlog.api.v1.ProjectionManifest;
import org.junit.jupiter.api.Test;

class SuppliersTest {
  @Test
  void listsAProjectionWhoseChangeWasNotRecorded() {
    Deployment deployment =
        Deployment.newBuilder()
            .addProjections(ProjectionManifest.newBuilder().setName("deployed").setVersion(2))
            .build();

    assertThat(Suppliers.listProjectionChanges(deployment))
        .containsExactly(ProjectionChange.newBuilder().setName("deployed").build());
  }

  @Test
  void omitsTheChangeOfARemovedProjection() {
    Deployment deployment =
        Deployment.newBuilder()
            .addProjections(ProjectionManifest.newBuilder().setName("deployed"))
            .addProjectionChanges(ProjectionChange.newBuilder().setName("removed").setGeneration(2))
            .addProjectionChanges(
                ProjectionChange.newBuilder().setName("deployed").setGeneration(2))
            .build();

    assertThat(Suppliers.listProjectionChanges(deployment))
        .extracting(ProjectionChange::getName)
        .containsExactly("deployed");
  }
}

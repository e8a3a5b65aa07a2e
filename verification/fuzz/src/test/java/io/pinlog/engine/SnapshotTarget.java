package io.pinlog.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.WorkflowSnapshot;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.fuzz.Seeds;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;
import java.io.IOException;
import java.util.List;

/**
 * The input is a snapshot's content, under a valid checksum. A restored state survives a round
 * trip.
 */
public final class SnapshotTarget implements FuzzTarget {
  public record Note(String text) {}

  public record Notebook(List<Note> notes) {}

  @Workflow(type = "notebook", version = 1, startsOn = Note.class)
  public static final class NotebookLogic implements Logic<Notebook, Note> {
    @Override
    public Notebook createInitialState() {
      return new Notebook(List.of());
    }

    @Override
    public Notebook applyEvent(Notebook notebook, Note note, Context context) {
      return new Notebook(List.of(note));
    }
  }

  private final Release release = Release.fromClasses(NotebookLogic.class);

  @Override
  public List<byte[]> createSeeds() throws IOException {
    return List.of(
        TextFormat.parse(
                new String(Seeds.readFile("snapshot.txtpb"), UTF_8), WorkflowSnapshot.class)
            .toByteArray());
  }

  @Override
  public boolean checkInput(byte[] input) {
    ByteString content = ByteString.copyFrom(input);
    WorkflowInstance instance;
    try {
      instance =
          release.restoreSnapshot(
              Snapshot.newBuilder()
                  .setStreamId("notebook/1")
                  .setRelease(release.getId())
                  .setPosition(3)
                  .setState(content)
                  .setChecksum(Hashes.computeCrc32c(content))
                  .build());
    } catch (PinlogException e) {
      assertThat(e.getCode()).isNotEqualTo(ErrorCode.INTERNAL);
      return false;
    }
    Snapshot snapshot = instance.createSnapshot();
    assertThat(release.restoreSnapshot(snapshot).createSnapshot()).isEqualTo(snapshot);
    return true;
  }
}
